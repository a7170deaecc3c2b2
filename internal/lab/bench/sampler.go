package bench

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/hushdex/hushdex/internal/lab/host"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
)

const (
	samplePeriod = 100 * time.Millisecond
	// mostSampled bounds the servers that are sampled, since each costs the generator about a 500th of a core.
	mostSampled = 64
)

// A sample is what could have held up lookups since the sample before.
type sample struct {
	at   time.Time
	span time.Duration
	// generator and runQueue are the longest that one thread of the lab, and of a node or front, waited for a core.
	generator, runQueue time.Duration
	// disk is how long a read took on average.
	disk time.Duration
	// collection is the longest garbage collection that ended in a node or front, in CPU time for each core that it may use.
	collection time.Duration
	// busy is the share of the servers' cores that was in use, or taken by the machine's host.
	busy float64
	// generatorBusy is the same for the generator's cores. The other two are the host's shares alone.
	generatorBusy, generatorStolen, serversStolen float64
}

// A sampler keeps the last reading of each counter. It asks the servers nothing, since that would disturb them.
type sampler struct {
	cores, generatorCores host.Cores
	dir                   string
	servers               []*sampledServer

	at                  time.Time
	load, generatorLoad host.Load
	reads               host.DiskReads
	generator           host.Waits
}

type sampledServer struct {
	*local.Process
	waits host.Waits
	log   *bufio.Reader
}

// sampled takes samples while work runs.
func (r *rig) sampled(ctx context.Context, work func(context.Context) error) (samples []sample, err error) {
	s := sampler{cores: r.servers, generatorCores: r.generator, dir: r.index.dirs[0]}
	if c := r.index.cluster; c != nil {
		s.dir = c.Dir // a benchmark may delete a node's folder
		servers := r.asked
		if servers == nil {
			servers = slices.Concat(c.Role(local.Front), c.Role(auth.Node))
		}
		for _, p := range servers[:min(len(servers), mostSampled)] {
			log, err := os.Open(p.Log)
			if err != nil {
				return nil, err
			}
			defer log.Close()
			if _, err := log.Seek(0, io.SeekEnd); err != nil {
				return nil, err
			}
			s.servers = append(s.servers, &sampledServer{Process: p, log: bufio.NewReader(log)})
		}
	}
	if _, err := s.take(); err != nil {
		return nil, err
	}
	take := func() error {
		next, err := s.take()
		samples = append(samples, next)
		return err
	}
	err = during(ctx, samplePeriod, take, work)
	return samples, err
}

func (s *sampler) take() (sample, error) {
	now, generator := time.Now(), host.WaitsOf(os.Getpid())
	load, loadErr := s.cores.Load()
	generatorLoad, generatorErr := s.generatorCores.Load()
	reads, readsErr := host.ReadsOf(s.dir)
	next := sample{at: now, span: now.Sub(s.at), generator: generator.LongestSince(s.generator), disk: reads.MeanSince(s.reads)}
	next.busy, next.serversStolen = load.Since(s.load).Shares(s.cores, next.span)
	next.generatorBusy, next.generatorStolen = generatorLoad.Since(s.generatorLoad).Shares(s.generatorCores, next.span)
	s.at, s.load, s.generatorLoad, s.reads, s.generator = now, load, generatorLoad, reads, generator
	for _, server := range s.servers {
		waits := host.WaitsOf(server.PID())
		next.runQueue, server.waits = max(next.runQueue, waits.LongestSince(server.waits)), waits
		next.collection = max(next.collection, longestCollection(server.log))
	}
	return next, errors.Join(loadErr, generatorErr, readsErr)
}

// longestCollection reads what is new in the log of a process that runs with GODEBUG=gctrace=1.
// It leaves out marking on idle cores, which yields to lookups. Package runtime documents the line.
func longestCollection(log *bufio.Reader) (longest time.Duration) {
	for {
		line, err := log.ReadString('\n')
		if err != nil {
			return longest // the runtime writes a line in pieces, so one in some thousands is missed
		}
		var start, assists, background, idle, end, cores float64
		_, times, _ := strings.Cut(line, " ms clock, ")
		_, timesErr := fmt.Sscanf(times, "%f+%f/%f/%f+%f ms cpu", &start, &assists, &background, &idle, &end)
		_, coresErr := fmt.Sscanf(line[strings.LastIndex(line, ",")+1:], "%f P", &cores)
		if timesErr == nil && coresErr == nil {
			longest = max(longest, time.Duration((start+assists+background+end)/cores*float64(time.Millisecond)))
		}
	}
}
