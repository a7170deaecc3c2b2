package site

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hushdex/hushdex/internal/lab/host"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/synth"
	"github.com/hushdex/hushdex/internal/tools/local"
)

// Setup says what a site is to run.
type Setup struct {
	Binary string
	// Cluster names a folder in Site.Data. Each is a cluster of its own.
	Cluster  string
	Workload synth.Config
	// Zone, if empty, goes round three by the host's place in its list.
	Zone string
	// CacheMiB, unless 0, is all that a node may cache.
	CacheMiB int
	// Flags has more arguments for some roles.
	Flags map[string]string
}

// Up has this host run its processes as the setup says. It restarts only those that run otherwise, and waits until
// all are ready and the providers' base is loaded. If ctx ends first they go on, and another call waits again.
func (s *Site) Up(ctx context.Context, u Setup) (report map[string]any, err error) {
	if !filepath.IsLocal(u.Cluster) {
		return nil, fmt.Errorf("--cluster %q must be a plain name", u.Cluster)
	}
	for name := range u.Flags {
		if !slices.Contains(roles, role(name)) {
			return nil, fmt.Errorf("--flags names %q, which is none of %v", name, roles)
		}
	}
	dir := filepath.Join(s.Data, u.Cluster)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	var mine []launch
	for _, r := range slices.Backward(roles) {
		var l launch
		if slices.Contains(s.hosts(r), s.Host) {
			if l, err = s.plan(ctx, r, u, dir); err != nil {
				return nil, err
			}
			mine = slices.Insert(mine, 0, l)
		}
		// Other machines may still run that cluster, and a node with an empty folder would join it.
		if d := s.running(r); d != nil && d.Cluster != u.Cluster {
			return nil, fmt.Errorf("cluster %s is running: first give every machine 'site down'", d.Cluster)
		} else if d != nil && d.Settings != l.settings {
			if err := s.stop(ctx, r); err != nil {
				return nil, err
			}
		}
	}
	loaded := filepath.Join(dir, "loaded.json")
	for _, l := range mine {
		if s.running(l.role) == nil {
			if err := s.launch(ctx, l, dir, loaded); err != nil {
				return nil, err
			}
		}
	}
	report = map[string]any{"host": s.Host}
	for _, l := range mine {
		report[string(l.role)] = "ready"
		done := func() bool { return ready(ctx, s.urls(l.role)[slices.Index(s.hosts(l.role), s.Host)]) }
		if l.role == providers {
			done = func() bool {
				var result struct{ Base synth.Ingestion }
				text, err := os.ReadFile(loaded)
				ok := err == nil && json.Unmarshal(text, &result) == nil
				report[string(providers)] = result.Base
				return ok
			}
		}
		if err := await(ctx, func() bool { return done() || s.running(l.role) == nil }); err != nil {
			return nil, fmt.Errorf("the %s is not ready yet, and goes on: %s", l.role, s.lastLogLine(l.role))
		}
		if s.running(l.role) == nil {
			return nil, fmt.Errorf("the %s has ended: %s", l.role, s.lastLogLine(l.role))
		}
	}
	if data, err := host.DiskSpace(filepath.Join(dir, string(node))); err == nil {
		report["node_mib"] = data >> 20
	}
	return report, nil
}

// A launch is how to start one process.
type launch struct {
	role              role
	argv              []string
	cluster, settings string
}

func (s *Site) plan(ctx context.Context, r role, u Setup, dir string) (launch, error) {
	lab, err := os.Executable()
	if err != nil {
		return launch{}, err
	}
	binary, place := u.Binary, slices.Index(s.hosts(r), s.Host)
	everywhere, loopback := s.addresses()
	at := func(host string, offset int) string { return fmt.Sprintf("%s:%d", host, ports[r]+offset) }
	args := []string{string(r), "--listen", at(everywhere, 0)}
	if r != relay && r != providers {
		args = append(args, "--name", string(r)+"-"+s.Host, "--dir", filepath.Join(dir, string(r)), "--mesh", at(everywhere, 1), "--advertise", s.Host, "--pprof", at(loopback, 2))
		args = append(args, s.AdminFlags()...)
	}
	if r == node || r == front || r == relay {
		args = append(args, "--tls-cert", filepath.Join(dir, string(r)+".crt"), "--tls-key", filepath.Join(dir, string(r)+".key"))
	}
	switch w := u.Workload; r {
	case worker:
		args = append(args, "--open", "--allow-private")
	case node, front:
		args = append(args, "--zone", cmp.Or(u.Zone, string(rune('a'+place%3))))
	case relay:
		args = append(args, "--index", strings.Join(s.public(), ","))
	case providers:
		binary = lab
		args = append(args, strings.Fields(fmt.Sprintf(
			"--part %d/%d --seed %d --hashes %d --contexts %d --uploads %d --later-uploads %d --stream %d --huge %d --replay %d --ingest-rate 0 --duration 1ms --stay --advertise %s --ingest %s --bookmarks",
			place, len(s.Providers), w.Seed, w.Hashes, w.Contexts, w.Uploads, w.LaterUploads, w.Stream, w.Huge, w.Replay, s.Host, strings.Join(s.urls(worker), ",")))...)
		args = append(args, filepath.Join(dir, "chains.json"))
	}
	if binary, err = exec.LookPath(binary); err != nil {
		return launch{}, fmt.Errorf("--binary: %w", err)
	}
	argv := slices.Concat([]string{binary}, args, strings.Fields(u.Flags[string(r)]))
	if r == node && u.CacheMiB > 0 {
		limit := []string{"--cache-mib", strconv.Itoa(u.CacheMiB)}
		if local.HasFlag(ctx, binary, auth.Node, "--cache-mib") {
			argv = append(argv, limit...)
		} else {
			argv = slices.Concat([]string{lab, "site", "caged", "--data", filepath.Join(dir, string(r))}, limit, []string{"--"}, argv)
		}
	}
	l := launch{r, argv, u.Cluster, strings.Join(argv, " ")}
	// A new build at the same path restarts a server. Providers would lose what they have signed.
	if info, err := os.Stat(binary); err == nil && r != providers {
		l.settings += fmt.Sprint(" ", info.Size(), info.ModTime().UnixNano())
	}
	if r == catalog { // which only a new cluster heeds, so growing restarts no member
		l.argv = append(l.argv, "--nodes", strconv.Itoa(len(s.Nodes)))
	}
	return l, nil
}

func (s *Site) launch(ctx context.Context, l launch, dir, loaded string) error {
	switch l.role {
	case providers:
		for _, url := range s.urls(worker) {
			if err := await(ctx, func() bool { return ready(ctx, url) }); err != nil {
				return fmt.Errorf("the providers are not started, since the worker at %s is not ready", url)
			}
		}
		return s.start(l, loaded)
	case node, front, relay:
		authority, err := tls.LoadX509KeyPair(s.authority(), s.authorityKey())
		if err != nil {
			return err
		}
		name := filepath.Join(dir, string(l.role))
		if err := local.IssueCertificate(authority, s.Host, name+".crt", name+".key"); err != nil {
			return err
		}
	}
	return s.start(l, "")
}

func ready(ctx context.Context, url string) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/ready", nil)
	if err != nil {
		return false
	}
	response, err := probes.RoundTrip(request)
	if err != nil {
		return false
	}
	response.Body.Close()
	return response.StatusCode == http.StatusOK
}

var probes = &http.Transport{DisableKeepAlives: true}

func await(ctx context.Context, done func() bool) error {
	for !done() {
		if err := sleepUntil(ctx, time.Now().Add(250*time.Millisecond)); err != nil {
			return err
		}
	}
	return nil
}

func sleepUntil(ctx context.Context, t time.Time) error {
	select {
	case <-time.After(time.Until(t)):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// Caged runs a node of a build without --cache-mib, with that much page cache and none of its data in it, until it or ctx ends.
func Caged(ctx context.Context, data string, cacheMiB int, argv []string) (err error) {
	if err := errors.Join(os.MkdirAll(data, 0o700), host.Evict(data)); err != nil {
		return err
	}
	cage, err := host.NewCage()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cage.Close()) }()
	p := local.Attached(argv)
	if err := p.Start(); err != nil {
		return err
	}
	defer p.Stop()
	for err = cage.Add(p.PID()); err == nil && sleepUntil(ctx, time.Now().Add(50*time.Millisecond)) == nil; {
		if p.PID() == 0 {
			return errors.New("the caged node has ended")
		}
		err = cage.CapCache(int64(cacheMiB) << 20)
	}
	return err
}
