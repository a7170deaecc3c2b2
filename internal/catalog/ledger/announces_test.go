package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
)

func TestABatchOfAnnouncesDoesWhatTheyDoOneByOne(t *testing.T) {
	const ads = 40
	publishers := []peer.ID{ledgertest.Provider, ledgertest.Stranger}
	describe := func(c *ledgertest.Catalog) (lines []string) {
		client := c.Client(auth.Ingest)
		noticed, _, err := client.Notices(t.Context(), "")
		lines = append(lines, fmt.Sprint(slices.Sorted(slices.Values(noticed)), err))
		for _, id := range publishers {
			p, err := client.Publisher(t.Context(), id, true)
			lines = append(lines, fmt.Sprint(p.Contact.Announced, p.Contact.Candidates, err))
		}
		for n := range ads {
			status, err := client.Ad(t.Context(), ledgertest.Name(n))
			lines = append(lines, fmt.Sprint(n, status.State, status.Publisher, err))
		}
		return lines
	}
	rng := rand.New(rand.NewPCG(1, 2))
	batched, single := ledgertest.New(t, index.Compact), ledgertest.New(t, index.Compact)
	for range 50 {
		all := make(wire.Announces, 1+rng.IntN(60))
		for i := range all {
			all[i] = wire.Announce{Publisher: publishers[rng.IntN(2)], Ad: ledgertest.Name(rng.IntN(ads)), Addrs: []string{fmt.Sprint(rng.IntN(50))}, Open: true}
			if err := ledgertest.Send(single, auth.Ingest, &all[i]); err != nil {
				t.Fatal(err)
			}
		}
		if err := ledgertest.Send(batched, auth.Ingest, &all); err != nil {
			t.Fatal(err)
		}
		if got, want := describe(batched), describe(single); !slices.Equal(got, want) {
			t.Fatalf("after %v:\n got %v\nwant %v", all, got, want)
		}
	}
	before := describe(batched)
	fresh := wire.Announce{Publisher: publishers[0], Ad: ledgertest.Name("new"), Open: true}
	for name, bad := range map[string]wire.Announce{
		"closed":   {Publisher: publishers[1], Ad: fresh.Ad},
		"no CID":   {Publisher: publishers[1], Open: true},
		"followed": {Publisher: publishers[1], Ad: fresh.Ad, Open: true, Followed: true},
	} {
		if ledgertest.Send(batched, auth.Ingest, &wire.Announces{fresh, bad}) == nil || !slices.Equal(describe(batched), before) {
			t.Errorf("%s: the batch was not refused whole", name)
		}
	}
}

func TestAnAnnounceStaysQueuedWhileItsChainLags(t *testing.T) {
	const ring, kept = 4096, 16
	c := ledgertest.New(t, index.Compact)
	announce := func(from, to int) {
		for ; from < to; from += 100 {
			var all wire.Announces
			for n := from; n < min(from+100, to); n++ {
				all = append(all, wire.Announce{Publisher: ledgertest.Provider, Ad: ledgertest.Name(n), Open: true})
			}
			if err := ledgertest.Send(c, auth.Ingest, &all); err != nil {
				t.Fatal(err)
			}
		}
	}
	want := func(n int, state wire.State) {
		t.Helper()
		if status, err := c.Client(auth.Ingest).Ad(t.Context(), ledgertest.Name(n)); err != nil || status.State != state {
			t.Errorf("announce %d is %s, with error %v", n, status.State, err)
		}
	}
	announce(0, 1)
	heard := ledgertest.Advance(0, ledgertest.Add(0, "a"))
	heard.Progress.Presence = wire.Present
	if err := ledgertest.Send(c, auth.Ingest, heard); err != nil {
		t.Fatal(err)
	}
	announce(1, 1+ring+kept)
	for _, n := range []int{1, 99, 100, ring + kept} {
		want(n, wire.Queued)
	}
	full, _ := c.Size()
	announce(1+ring+kept, 3*ring)
	want(1, wire.Unknown)
	want(2*ring, wire.Queued)
	if now, _ := c.Size(); now != full {
		t.Errorf("a flood of announces has taken the table from %d rows to %d", full, now)
	}
}

// No upkeep runs here, since a flood outruns it.
func TestMadeUpAnnouncesLeaveNothingForTheSweep(t *testing.T) {
	const ring, kept = 4096, 16
	for name, test := range map[string]struct {
		progress wire.Progress
		// Each round has a batch of announces. The chain has then looked into all but the last so many batches.
		rounds, batch, behind int
		sampled               bool
		mostRows              int
	}{
		"a chain that is at its head":  {wire.Progress{}, 100, 10, 0, false, 2 * kept},
		"an unfollowed chain":          {wire.Progress{Unfollowed: "made up"}, 100, 10, 0, false, 4 * kept},
		"a chain that is always late":  {wire.Progress{Unfollowed: "made up"}, 100, 10, 3, false, 8 * kept},
		"a chain with sampled heads":   {wire.Progress{Unfollowed: "made up"}, 100, 10, 0, true, 6 * kept},
		"a head that awaits an accept": {wire.Progress{Unfollowed: "in doubt", Unconfirmed: ledgertest.Name("head")}, 50, 200, 0, false, 2*ring + 2*kept},
	} {
		t.Run(name, func(t *testing.T) {
			c := ledgertest.New(t, index.Compact)
			client := c.Client(auth.Ingest)
			send := func(command wire.Command) {
				t.Helper()
				if err := ledgertest.Send(c, auth.Ingest, command); err != nil {
					t.Fatal(err)
				}
			}
			send(&wire.Announce{Publisher: ledgertest.Provider, Ad: ledgertest.Name(0), Open: true})
			first := ledgertest.Advance(0, ledgertest.Add(0, "a"))
			first.Progress.Presence = wire.Present
			send(first)
			before := len(c.Rows())
			positions, last := make([]index.Position, test.behind+test.rounds), 0
			for round := range test.rounds {
				all := make(wire.Announces, test.batch)
				for i := range all {
					last++
					all[i] = wire.Announce{Publisher: ledgertest.Provider, Ad: ledgertest.Name(last), Open: true}
				}
				send(&all)
				if test.sampled {
					send(&wire.Sampled{Publisher: ledgertest.Provider, Heads: []cid.Cid{ledgertest.Name(-round - 1)}})
				}
				for n := max(last-(test.behind+1)*test.batch, 0) + 1; n <= last; n++ {
					if status, err := client.Ad(t.Context(), ledgertest.Name(n)); err != nil || status.State != wire.Queued {
						t.Fatalf("announce %d of %d has not been looked into, and is %s, with error %v", n, last, status.State, err)
					}
				}
				p, err := client.Publisher(t.Context(), ledgertest.Provider, true)
				if err != nil {
					t.Fatal(err)
				}
				positions[round+test.behind] = p.Contact.Position
				looked := ledgertest.Advance(uint64(round) + 1)
				looked.Progress = test.progress
				looked.Progress.Presence, looked.Progress.Served = wire.Present, positions[round]
				send(looked)
			}
			if now := len(c.Rows()); now-before > test.mostRows {
				t.Errorf("%d announces have left %d rows", last, now-before)
			}
			if test.progress.Unconfirmed.Defined() {
				accept := &operator.Command{Verb: operator.Accept, Peer: ledgertest.Provider, Ad: ledgertest.Name(last - ring)}
				if err := ledgertest.Send(c, auth.Admin, accept); err != nil {
					t.Errorf("a busy publisher's earlier head cannot be accepted: %v", err)
				}
			}
		})
	}
}
