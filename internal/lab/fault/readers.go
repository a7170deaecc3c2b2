package fault

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync"

	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/synth"
	"github.com/hushdex/hushdex/internal/tools/local"
)

// fewApps is how many connections a reader of apps has, and how many lookups any of the other readers has under way.
// More would wait for an app until their time was nearly up, and then each cost it its connection, for ever.
const fewApps = 64

// atMost skips the lookups that come while n are under way.
func atMost(n int, find load.Find) load.Find {
	places := make(chan struct{}, n)
	return func(h synth.Hash, done func(error)) {
		select {
		case places <- struct{}{}:
			find(h, func(err error) { <-places; done(err) })
		default:
			done(errSkipped)
		}
	}
}

// connectOthers starts a relay, and a reader for each way to look up that the usual readers do not take.
func (r *rig) connectOthers(ctx context.Context) error {
	ports, err := local.ReservePorts(1) // the cluster's spare ones go to the first node that is added
	if err != nil {
		return err
	}
	r.undo = append(r.undo, ports.Release)
	public, nodes, addr := r.cluster.PublicURLs(), r.cluster.URLs(node), fmt.Sprint("127.0.0.1:", ports.Base)
	relay := r.cluster.Companion("relay", "https://"+addr, []string{
		r.Binary, "relay", "--listen", addr, "--index", strings.Join(public, ","), "--tls-cert", r.cluster.CertificateFile(), "--tls-key", r.cluster.KeyFile(),
	})
	r.undo = append(r.undo, relay.Stop)
	if err := relay.Start(); err != nil {
		return err
	}
	if err := relay.WaitReady(ctx); err != nil {
		return err
	}
	posts := r.gateway(public, 1)
	posts.Posts = true
	apps := load.ReaderOptions{Protocol: load.Prefix, Find: public, AppShare: 1, Apps: fewApps}
	browsers, relayed := apps, apps
	browsers.Browsers, relayed.Relay = true, relay.URL
	private := r.gateway(public, 1)
	private.Relay, private.RelayGateways = relay.URL, true

	r.others = map[string]load.Find{}
	for name, o := range map[string]load.ReaderOptions{
		"direct": r.gateway(nodes, 1), "posts": posts, "apps": apps, "browsers": browsers, "relayed": relayed, "private": private,
	} {
		reader, err := load.NewReader(o)
		if err != nil {
			return err
		}
		r.others[name] = r.recorded(name, reader)
		if err := reader.Ready(ctx); err != nil {
			return fmt.Errorf("reader %s: %w", name, err)
		}
	}
	return nil
}

// offerOthers keeps the other readers looking up until ctx ends, and notes what each got.
// An app has nowhere to turn when its connection breaks, so only wrong answers fail the trial.
func (t *trial) offerOthers(ctx context.Context) {
	var readers sync.WaitGroup
	for name, find := range t.others {
		readers.Go(func() {
			result := t.offer(ctx, t.LookupRate/4, atMost(fewApps, find))
			total := &result.Total
			text := fmt.Sprintf("reader %s: of %d lookups, %d were answered and %d refused", name, total.Offered, total.Timely+total.Slow, total.Refused)
			if first := cmp.Or(result.FirstFailure, result.FirstRefusal); first != nil {
				text += ", for example: " + first.Error()
			}
			t.note("%s", text)
		})
	}
	readers.Wait()
}
