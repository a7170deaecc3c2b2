package process

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/pflag"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/mesh"
)

func start(t *testing.T, args ...string) (*Process, error) {
	t.Helper()
	credentials, set := t.TempDir(), pflag.NewFlagSet("", pflag.ContinueOnError)
	f := AddFlags(set, auth.Node)
	args = append([]string{
		"--name", "n", "--dir", t.TempDir(), "--credentials", credentials,
		"--catalog", "catalog.invalid:1", "--mesh", "127.0.0.1:0", "--listen", "127.0.0.1:0",
	}, args...)
	if err := errors.Join(mesh.CreateCredentials(credentials), set.Parse(args)); err != nil {
		t.Fatal(err)
	}
	p, err := f.Start(t.Context())
	if err == nil {
		t.Cleanup(p.Close)
	}
	return p, err
}

func mustStart(t *testing.T, args ...string) *Process {
	t.Helper()
	p, err := start(t, args...)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

// status returns 0 if nothing answers.
func status(url string) int {
	response, err := http.Get(url)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func TestAProcessStopsInOrder(t *testing.T) {
	p := mustStart(t)
	ctx, stop := context.WithCancel(t.Context())
	var seen []int
	look := func(path string) { // from the loop, to show that it still runs
		code, done := status(p.URL+path), make(chan struct{})
		p.Loop.Post(func() {
			seen = append(seen, code)
			close(done)
		})
		select {
		case <-done:
		case <-p.Loop.Done():
		}
	}
	err := p.Serve(ctx, Service{
		Work: func(working context.Context) error {
			look("/ready")
			stop()
			<-working.Done()
			look("/health")
			return working.Err()
		},
		Drain: func(context.Context) {
			look("/ready")
			look("/health")
		},
	})
	if want := []int{http.StatusOK, http.StatusServiceUnavailable, http.StatusOK, 0}; err != nil || !slices.Equal(seen, want) {
		t.Errorf("saw %v, want %v, and it ended with %v", seen, want, err)
	}
}

func TestAFailureStopsTheProcessWithoutDraining(t *testing.T) {
	broken := errors.New("broken")
	for name, work := range map[string]func(*Process) error{
		"work fails":     func(*Process) error { return broken },
		"the loop halts": func(p *Process) error { p.Loop.Halt(broken); return nil },
	} {
		p := mustStart(t)
		err := p.Serve(t.Context(), Service{
			Work:  func(context.Context) error { return work(p) },
			Drain: func(context.Context) { t.Errorf("%s: it drained", name) },
		})
		if !errors.Is(err, broken) {
			t.Errorf("%s: it ended with %v", name, err)
		}
	}
}

func TestAFolderOrPortHasOneProcessAndItsSuccessorWaits(t *testing.T) {
	for flag, taken := range map[string]func(*Process) string{
		"--dir":    func(p *Process) string { return p.Dir },
		"--mesh":   func(p *Process) string { return p.peers.Addr().String() },
		"--listen": func(p *Process) string { return p.public.Addr().String() },
		"--pprof":  func(p *Process) string { return p.profiles.Addr().String() },
	} {
		synctest.Test(t, func(t *testing.T) {
			first := mustStart(t, "--pprof", "127.0.0.1:0")
			if _, err := start(t, flag, taken(first)); err == nil || !strings.Contains(err.Error(), "in use") {
				t.Errorf("a second process with the same %s: %v", flag, err)
			}
			time.AfterFunc(3*time.Second, first.Close)
			mustStart(t, flag, taken(first))
		})
	}
}

func TestAdvertisedAddresses(t *testing.T) {
	for advertise, want := range map[string][2]string{
		"n.invalid":      {"n.invalid:", "http://n.invalid:"},
		"n.invalid:9":    {"n.invalid:9", "http://n.invalid:"},
		"2001:db8::1":    {"[2001:db8::1]:", "http://[2001:db8::1]:"},
		"[2001:db8::]:9": {"[2001:db8::]:9", "http://[2001:db8::]:"},
	} {
		if p := mustStart(t, "--advertise", advertise); !strings.HasPrefix(string(p.Mesh), want[0]) || !strings.HasPrefix(p.URL, want[1]) {
			t.Errorf("--advertise %s gives %s and %s", advertise, p.Mesh, p.URL)
		}
	}
	if _, err := start(t, "--advertise", "http://n.invalid"); err == nil {
		t.Error("a URL passed for a host")
	}
}
