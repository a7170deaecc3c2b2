package bench

import (
	"cmp"
	"errors"
	"net"
	"net/url"
	"os"
	"runtime/metrics"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/lab/host"
	"github.com/hushdex/hushdex/internal/platform/auth"
)

// A reading is what an index has used, up to one moment or between two.
type reading struct {
	at        time.Time
	elapsed   time.Duration
	usage     map[int]host.Usage // by process
	roles     map[int]auth.Role
	generator host.Usage
	reads     []int64      // of the disk by each node, once they are cold
	traffic   host.Traffic // of the readers, up to the moment
	bytes     int64        // of that, between the two
	// collections counts those of the generator's garbage, and allocated the bytes that it has made.
	collections, allocated uint64
	// These are of all that runs on each set of cores.
	serverLoad, generatorLoad host.Load
	disk                      int64 // that all copies of the entries take, at the later moment
}

func (r *rig) read() (now reading, err error) {
	cycles := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(cycles)
	now = reading{at: time.Now(), usage: map[int]host.Usage{}, roles: r.index.processes()}
	now.collections, now.allocated = cycles[0].Value.Uint64(), cycles[1].Value.Uint64()
	for _, p := range r.asked {
		if pid := p.PID(); pid != 0 {
			now.roles[pid] = askedNode
		}
	}
	for pid := range now.roles {
		now.usage[pid], err = host.Used(pid)
		if err != nil {
			return now, err
		}
	}
	var errs [6]error
	now.generator, errs[0] = host.Used(os.Getpid())
	now.serverLoad, errs[1] = r.servers.Load()
	now.generatorLoad, errs[2] = r.generator.Load()
	now.disk, errs[3] = host.DiskSpace(r.index.dirs...)
	now.reads, errs[4] = r.squeeze.reads()
	now.traffic, errs[5] = host.TrafficTo(r.readPorts())
	return now, errors.Join(errs[:]...)
}

// readPorts returns every port that readers connect to.
func (r *rig) readPorts() (ports []int) {
	urls := append(slices.Clone(r.index.find), r.relay)
	if r.index.cluster != nil {
		urls = append(urls, r.index.cluster.URLs(auth.Node)...)
	}
	for _, raw := range urls {
		if u, err := url.Parse(raw); err == nil && u.Host != "" {
			port, _ := net.LookupPort("tcp", cmp.Or(u.Port(), u.Scheme)) // 0 is no peer's
			ports = append(ports, port)
		}
	}
	return ports
}

// since leaves out what was used by processes that have ended meanwhile.
func (r reading) since(earlier reading) reading {
	used := map[int]host.Usage{}
	for pid, u := range r.usage {
		used[pid] = u.Since(earlier.usage[pid])
	}
	r.usage, r.generator, r.elapsed = used, r.generator.Since(earlier.generator), r.at.Sub(earlier.at)
	r.serverLoad, r.generatorLoad = r.serverLoad.Since(earlier.serverLoad), r.generatorLoad.Since(earlier.generatorLoad)
	r.collections, r.allocated, r.bytes = r.collections-earlier.collections, r.allocated-earlier.allocated, r.traffic.Since(earlier.traffic)
	r.reads = slices.Clone(r.reads)
	for i, n := range earlier.reads {
		r.reads[i] -= n
	}
	return r
}

func (r reading) total() (total host.Usage) {
	for _, u := range r.usage {
		total = total.Add(u)
	}
	return total
}

func (r reading) allReads() (all int64) {
	for _, n := range r.reads {
		all += n
	}
	return all
}

// cores returns how many cores that much time kept busy.
func (r reading) cores(d time.Duration) float64 { return round(d.Seconds() / r.elapsed.Seconds()) }

// stolen returns how many of the servers' and the generator's cores the machine's host took away.
func (r reading) stolen() float64 { return r.cores(r.serverLoad.Stolen + r.generatorLoad.Stolen) }

// cpuByRole returns each role's CPU seconds, divided by per.
func (r reading) cpuByRole(per float64) map[auth.Role]float64 {
	byRole := map[auth.Role]float64{}
	for pid, u := range r.usage {
		byRole[r.roles[pid]] += u.CPU.Seconds() / per
	}
	for role, cpu := range byRole {
		byRole[role] = round(cpu)
	}
	return byRole
}

// measure returns what the index uses while work runs.
func (r *rig) measure(work func() error) (reading, error) {
	before, err := r.read()
	if err != nil {
		return reading{}, err
	}
	if err := work(); err != nil {
		return reading{}, err
	}
	after, err := r.read()
	return after.since(before), err
}

// memory returns the most that one process of each role holds, in MiB.
func (s *subject) memory() (map[auth.Role]int64, error) {
	most := map[auth.Role]int64{}
	for pid, role := range s.processes() {
		n, err := host.Memory(pid)
		if err != nil {
			return nil, err
		}
		most[role] = max(most[role], n>>20)
	}
	return most, nil
}

// describeUse adds to the report what the servers and the generator used, and what else took their cores.
func (r *rig) describeUse(used reading) (err error) {
	r.report["cores_used"], r.report["generator_cores_used"] = used.cpuByRole(used.elapsed.Seconds()), used.cores(used.generator.CPU)
	r.report["stolen_cores"] = map[string]float64{"servers": used.cores(used.serverLoad.Stolen), "generator": used.cores(used.generatorLoad.Stolen)}
	r.report["server_cores_busy"] = used.cores(used.serverLoad.Busy)
	r.report["memory_mib"], err = r.index.memory()
	return err
}
