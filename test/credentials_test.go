package test

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

func TestCredentialsAreReplacedWhileServing(t *testing.T) {
	t.Parallel()
	archive := "file://" + t.TempDir()
	c := localtest.Start(t, local.Options{Nodes: 3, Fronts: 1, Archive: archive})
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	hashes := p.hashes(10)
	p.add("c", "m", hashes)
	p.publish()
	old, firstPin := t.TempDir(), pinOf(t, c)
	check(os.CopyFS(old, os.DirFS(c.Credentials())))
	works := func(pin string) {
		t.Helper()
		r := &reader{t: t}
		for _, url := range append(c.URLs(auth.Node), c.URLs(local.Front)...) {
			r.add(nil, client.Options{Relay: plainRelay(t, url), Pin: pin})
		}
		r.expect(hashes, p.record("c", "m"))
	}
	restart := func(processes ...*local.Process) {
		for _, process := range processes {
			process.Stop()
			check(process.Start())
			check(c.WaitReady(t.Context()))
		}
	}
	statusSays := func(words string) {
		t.Helper()
		patiently(t, func() error {
			if status := hushdex(t, "status", "--dir", c.Dir).stdout; !strings.Contains(status, words) || !strings.Contains(status, "Healthy") {
				return errors.New(status)
			}
			return nil
		})
	}
	verify := []string{"archive", "verify", "--archive", archive, "--credentials", c.Credentials()}
	all := slices.Concat(c.Role(auth.Node), c.Role(auth.Catalog), c.Role(local.Front), c.Role(auth.Ingest))
	finder := must(client.New(c.URLs(auth.Node), client.Options{}))
	defer finder.Close()
	defer keepFinding(t, func(i int) ([]client.Record, error) {
		records, err := finder.Find(t.Context(), hashes[i%len(hashes)])
		if errors.Is(err, client.ErrUnavailable) {
			t.Errorf("during the change: %v", err)
		}
		return records, err
	})()

	succeed(t, "credentials", "rotate", "--dir", c.Dir)
	succeed(t, verify...)
	restart(all[:len(all)-1]...)
	statusSays("yet to restart with the new ones: ingest at 127.0.0.1.")
	if o := hushdex(t, "credentials", "retire", "--dir", c.Dir); o.code == 0 || !strings.Contains(o.stderr, "ingest at") {
		t.Fatalf("with a worker left out: %+v", o)
	}
	restart(all[len(all)-1])
	succeed(t, "credentials", "retire", "--dir", c.Dir)
	succeed(t, verify...)
	statusSays("The old credentials still work")
	restart(all[:2]...)
	works(firstPin)
	restart(all[2:]...)
	works(firstPin)
	if o := hushdex(t, "status", "--catalog", strings.Join(c.Catalog(), ","), "--credentials", old); o.code == 0 {
		t.Errorf("the old credentials still work: %+v", o)
	}

	statusSays("derived from retired credentials")
	secondPin := strings.TrimSpace(succeed(t, "key", "rotate", "--dir", c.Dir))
	restart(all[0])
	works(firstPin)
	works(secondPin)
	succeed(t, "key", "retire", "--dir", c.Dir)
	if status := hushdex(t, "status", "--dir", c.Dir).stdout; strings.Contains(status, "credentials") {
		t.Errorf("after the change, status says:\n%s", status)
	}
	p.add("later", "m", p.hashes(1))
	p.publish()
	succeed(t, verify...)
}
