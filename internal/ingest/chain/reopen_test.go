package chain

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/catalog/settings"
	"github.com/hushdex/hushdex/internal/proto/version"
)

// widenings are all the ways to permit an unlisted provider, and to take that back.
var widenings = map[string]func(w *world, guest peer.ID, permit bool){
	"flag": func(w *world, _ peer.ID, permit bool) { w.setOpen(permit) },
	"setting": func(w *world, _ peer.ID, permit bool) {
		w.order(operator.Command{Verb: operator.Configure, Name: settings.Open, Value: fmt.Sprint(permit)})
		w.setOpen(permit)
	},
	"allow": func(w *world, guest peer.ID, permit bool) {
		w.setOpen(false)
		w.setStanding(guest, map[bool]operator.Standing{true: operator.Allowed}[permit])
	},
}

func (w *world) setOpen(open bool) {
	w.open = open
	for _, s := range w.sources {
		s.restart()
	}
}

// hostOf returns an allowed publisher that also speaks for guest.
func (w *world) hostOf(guest peer.ID, name string) *source {
	host := w.publisher(name)
	w.setStanding(host.id, operator.Allowed)
	w.allowPublisher(guest, host.id)
	return host
}

func TestNothingOvertakesARejectedAdvertisementThatIsNowPermitted(t *testing.T) {
	for way, permit := range widenings {
		for _, next := range []string{"nothing", "the same chain", "another chain"} {
			t.Run(way+", then "+next, func(t *testing.T) {
				w, guest := newWorld(t), peerID("guest")
				host, other := w.hostOf(guest, "host"), w.hostOf(guest, "other")
				permit(w, guest, true)
				host.publishFor(guest, host.adding("old", "m", 1))
				host.sync()
				permit(w, guest, false)
				host.publishFor(guest, removing("old"))
				host.publishFor(guest, host.adding("new", "m", 2))
				host.sync()
				w.wantState(wire.Rejected, host.head)
				permit(w, guest, true)
				if next == "nothing" {
					for range 3 { // These are polls: nothing is announced.
						_ = host.round()
					}
					w.wantShown(2)
					return
				}
				later := map[string]*source{"the same chain": host, "another chain": other}[next]
				later.publishFor(guest, later.adding("later", "m", 3))
				_ = later.try()
				w.syncAll()
				w.wantShown(2, 3)
			})
		}
	}
}

func TestAProviderEndsWholeHoweverOftenItsPermissionChanges(t *testing.T) {
	for way, permit := range widenings {
		for seed := range uint64(40) {
			w, guest, random := newWorld(t), peerID("guest"), rand.New(rand.NewPCG(seed, 0))
			host, live := w.hostOf(guest, "host"), [8]bool{}
			for range 40 {
				switch n := random.IntN(len(live)); random.IntN(4) {
				case 0:
					permit(w, guest, random.IntN(2) == 0)
				case 1:
					if host.head.Defined() && host.announce() == nil {
						_ = host.round()
					}
				default:
					ad := removing(fmt.Sprint(n))
					if live[n] = !live[n]; live[n] {
						ad = host.adding(fmt.Sprint(n), "m", n)
					}
					host.publishFor(guest, ad)
				}
			}
			permit(w, guest, true)
			w.syncAll()
			for n, want := range live {
				if got := len(w.find(n)) > 0; got != want {
					t.Fatalf("%s, seed %d: hash %d is found: %v", way, seed, n, got)
				}
			}
		}
	}
}

func TestTheRiseAppliesWhatAnOpeningHadLeftRejected(t *testing.T) {
	w, guest, rules := newWorld(t), peerID("guest"), wire.NewestRules()
	rules.Version = version.Seventh
	w.Adopt(rules)
	host := w.hostOf(guest, "host")
	w.setOpen(false)
	host.publishFor(guest, host.adding("new", "m", 2))
	host.sync()
	w.setOpen(true)
	host.sync()
	w.wantShown()
	w.Adopt(wire.NewestRules())
	w.syncAll()
	w.wantShown(2)
}
