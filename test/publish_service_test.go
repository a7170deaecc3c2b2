package test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/tools/local/localtest"
	"github.com/hushdex/hushdex/publisher"
)

// A service is a running Publisher of an indexer.
type service struct {
	*publisher.Publisher
	ctx  context.Context
	stop func()
}

func (x *indexer) service(cfg publisher.Config) service {
	ctx, cancel := context.WithTimeout(x.t.Context(), time.Minute)
	x.t.Cleanup(cancel)
	cfg.Ingest, cfg.Log = x.url, slog.New(slog.DiscardHandler)
	p, _, stop := runService(x.t, cfg)
	return service{p, ctx, stop}
}

// apply publishes some changes in one call, and waits for the last.
func (s service) apply(changes ...publisher.Change) error {
	return s.Wait(s.ctx, must(s.Publish(s.ctx, changes...))[len(changes)-1].Ad())
}

func siteGets(content string, replace bool) publisher.Change {
	var hashes []multihash.Multihash
	for _, text := range letters(content) {
		hashes = append(hashes, cid.MustParse(text).Hash())
	}
	return publisher.Change{ContextID: []byte("site"), Metadata: overBitswap, Hashes: publisher.Hashes(hashes...), Replace: replace}
}

var siteGoes = publisher.Change{ContextID: []byte("site"), Remove: true}

func TestEachChangeOfACallSeesThoseBeforeIt(t *testing.T) {
	x, dir := startSite(t)
	x.cutReplacement(dir, "replacing-")
	x.with(func() { x.stays = "" })
	p := must(publisher.Open(publisher.Config{Dir: dir, Ingest: x.url, URL: "http://provider.invalid"}))
	must(p.Publish(t.Context(), siteGoes, siteGets("d", false)))
	check(x.service(publisher.Config{Dir: dir}).apply(siteGoes))
	x.expect("")
}

func TestWaitConfirmsAReplacementByItsContent(t *testing.T) {
	for _, prefix := range []string{"replacing-", "site"} {
		t.Run(prefix, func(t *testing.T) {
			x, dir := startSite(t)
			s := x.service(publisher.Config{Dir: dir})
			x.passOver(prefix, "skipped")
			err := s.apply(siteGets("ac", true))
			if _, passed := errors.AsType[*publisher.NotAppliedError](err); !passed {
				t.Fatalf("a replacement that was skipped: %v", err)
			}
			x.passOver("", "")
			check(s.apply(siteGets("ad", true)))
			x.expect("site:ad")
		})
	}
}

func TestAReplacementEndsWhileItsContextIsAddedTo(t *testing.T) {
	x, dir := startSite(t)
	s := x.service(publisher.Config{Dir: dir})
	uploads := ""
	x.with(func() {
		x.refuse = func(r *http.Request) int {
			if strings.HasSuffix(r.URL.Path, "/contexts") && len(x.contexts) > 1 { // which comes between each verdict and the next stage
				letter := string(rune('d' + len(uploads)%20))
				if _, err := s.Publish(s.ctx, siteGets(letter, false)); err == nil {
					uploads += letter
				}
			}
			return 0
		}
	})
	check(s.apply(siteGets("ac", true)))
	var want string
	x.with(func() { want = "site:ac" + uploads })
	x.expect(want)
}

func TestRunFinishesWhatIsOwed(t *testing.T) {
	x, dir := startSite(t)
	x.publish(0, "", dir, "--addr "+firstAddr, "")
	x.cutReplacement(dir, "replacing-")
	x.service(publisher.Config{Dir: dir, Addrs: []string{secondAddr}})
	localtest.Eventually(t, func() (err error) {
		x.with(func() {
			if x.addr != secondAddr || len(x.contexts) != 1 || slices.Contains(x.contexts["site"], "b") {
				err = fmt.Errorf("the index holds %q at %s", x.contexts, x.addr)
			}
		})
		return err
	})
	x.expect("site:ac")
}

// become puts an empty index of another name at the URL.
func (x *indexer) become(name string) {
	x.with(func() {
		x.forget()
		x.name = name
		x.network.FetchFor(name)
	})
}

func TestABusyServiceGivesAnotherIndexItsChainOnlyIfAgreed(t *testing.T) {
	t.Parallel()
	for _, agreed := range []bool{false, true} {
		x := newIndexer(t)
		x.become("first")
		s := x.service(publisher.Config{Dir: t.TempDir(), ShareChain: agreed})
		check(s.apply(siteGets("a", false)))
		must(s.Settle(s.ctx, false, nil))
		x.become("second")
		if agreed {
			must(s.Settle(s.ctx, false, nil))
			x.become("third")
			check(s.apply(siteGets("b", false)))
			x.expect("site:ab")
			continue
		}
		ad := must(s.Publish(s.ctx, siteGets("b", false)))[0].Ad()
		for refused := false; !refused; x.expect("") {
			ctx, cancel := context.WithTimeout(s.ctx, 100*time.Millisecond)
			_, refused = errors.AsType[*publisher.Disclosure](s.Wait(ctx, ad))
			cancel()
			check(s.ctx.Err())
		}
		x.with(func() { _ = x.read() }) // as after an announce that was under way
		x.expect("")
	}
}

func TestARemovalThatIsForgottenDuringTheCheckIsNotSkipped(t *testing.T) {
	t.Parallel()
	x := newIndexer(t)
	s := x.service(publisher.Config{Dir: t.TempDir()})
	removal := must(s.Publish(s.ctx, siteGoes))[0].Ad().String()
	check(s.apply(siteGets("a", false)))
	s.stop()
	goOn := sync.OnceFunc(func() {
		must(s.Publish(s.ctx, slices.Repeat([]publisher.Change{{ContextID: []byte("other"), Remove: true}}, 1001)...))
		x.states[removal] = "unknown"
	})
	x.with(func() {
		x.refuse = func(r *http.Request) int {
			if strings.HasSuffix(r.URL.Path, removal) {
				goOn()
			}
			return map[string]int{"/announce": http.StatusNoContent}[r.URL.Path]
		}
	})
	if _, err := s.Settle(s.ctx, true, nil); err != nil {
		t.Error(err)
	}
}
