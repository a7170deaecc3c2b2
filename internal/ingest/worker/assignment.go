package worker

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/ingest/chain/reach"
	"github.com/hushdex/hushdex/internal/ingest/chain/silence"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/version"
)

// Workers tell each other, through the roster, which publishers they fail to fetch from. It takes
// the catalog's way because a worker that reaches no publisher may reach no other worker either.

// A tag stands for a publisher in a list of failures. A record of that list is a tag and a claim.
type tag [8]byte

const recordSize = len(tag{}) + 1

// A claim is a worker's on a chain, and the least is best. It is twice its reach, plus 1 if it would undo another's walk.
type claim uint8

func claimOf(reach reach.Reach, undoes bool) claim {
	if undoes {
		return claim(2*reach + 1)
	}
	return claim(2 * reach)
}

func (c claim) reach() reach.Reach { return reach.Reach(c / 2) }

func tagOf(publisher peer.ID) tag {
	sum := sha256.Sum256([]byte(publisher))
	return tag(sum[:])
}

// A roster is the catalog's, with each worker's failures decoded.
type roster struct {
	control.Roster
	claims map[string]map[tag]claim
}

// next returns the roster that follows r.
func (r *roster) next(received control.Roster) *roster {
	next := &roster{received, r.claims}
	if received.FailuresVersion == r.FailuresVersion {
		return next
	}
	next.claims = map[string]map[tag]claim{}
	for name, records := range received.Failures {
		next.claims[name] = map[tag]claim{}
		for ; len(records) >= recordSize; records = records[recordSize:] {
			next.claims[name][tag(records)] = claim(records[recordSize-1])
		}
	}
	return next
}

// risen reports whether the ledger takes this program's steps. Until then, workers of release ab2859b0 follow all chains.
func (r *roster) risen() bool { return r.ClusterVersion >= version.Seventh }

// A candidate is a worker, as one publisher's chain sees it.
type candidate struct {
	control.Worker
	score uint64
	claim
}

func (c candidate) lacksBlocks() bool { return c.reach() == reach.NoBlocks }

// A ranking orders the workers for one chain by rendezvous hashing, so a change of workers moves only the chains that it must.
type ranking []candidate

func (r *roster) rank(publisher peer.ID) ranking {
	ranked, t := make(ranking, len(r.Workers)), tagOf(publisher)
	for i, w := range r.Workers {
		sum := sha256.Sum256(append([]byte(publisher), w.Name...))
		ranked[i] = candidate{w, binary.BigEndian.Uint64(sum[:]), r.claims[w.Name][t]}
	}
	slices.SortStableFunc(ranked, func(a, b candidate) int { return cmp.Compare(b.score, a.score) })
	return ranked
}

// place returns the index of a worker, or -1.
func (r ranking) place(name string) int {
	return slices.IndexFunc(r, func(c candidate) bool { return c.Name == name })
}

// owns reports whether a worker is the first of those with the best claim.
func (r ranking) owns(name string) bool {
	return len(r) > 0 && slices.MinFunc(r, func(a, b candidate) int { return cmp.Compare(a.claim, b.claim) }).Name == name
}

// concerns reports whether a worker has the chain, or is trying to get over a failure.
func (r ranking) concerns(name string) bool {
	i := r.place(name)
	return i >= 0 && (r[i].reach() != reach.Reaches || r.owns(name))
}

// failing returns the workers that cannot fetch.
func (r ranking) failing() (names []string) {
	for _, c := range r {
		if c.reach() > reach.Yields {
			names = append(names, c.Name)
		}
	}
	return names
}

// joining returns this worker's heartbeat.
func (w *Worker) joining() control.Joining {
	j := control.Joining{Worker: w.Self, FailuresVersion: w.roster.Load().FailuresVersion, StandsInFor: map[string]int{}, Probing: true}
	if tried := w.absentURLs.Load(); tried != nil {
		j.Hanging, j.Harmless, j.Probing = tried.hanging, tried.prompt, false
	}
	if tried := w.runningURLs.Load(); tried != nil {
		j.Unreached, j.Reached, j.Stalled = tried.hanging, tried.prompt, tried.stalled
	}
	var records [][]byte
	w.mu.Lock()
	defer w.mu.Unlock()
	waits := !w.roster.Load().risen()
	for id, c := range w.chains {
		if c == nil {
			if waits {
				t := tagOf(id)
				records = append(records, append(t[:], byte(claimOf(reach.Waits, false))))
			}
			continue
		}
		if c.reach != reach.Reaches {
			records = append(records, slices.Concat(c.tag[:], []byte{byte(claimOf(c.reach, c.undoes))}))
		}
		for _, name := range c.standsInFor {
			j.StandsInFor[name]++
		}
	}
	slices.SortFunc(records, bytes.Compare)
	j.Failures = slices.Concat(records...)
	return j
}

// peers is the chain.Workers of one chain.
type peers struct {
	w *Worker
	c *followed
}

func (p peers) Report(reach reach.Reach) {
	p.w.mu.Lock()
	defer p.w.mu.Unlock()
	p.c.reach = reach
}

func (p peers) Heard() { p.w.lastHeard.Store(p.c) }

func (p peers) Blame(since time.Time) silence.Blame {
	p.w.mu.Lock()
	defer p.w.mu.Unlock()
	if slices.ContainsFunc(p.c.ranking, func(c candidate) bool { return c.reach() != reach.NoHead }) {
		return silence.BlameOpen
	}
	if signal(p.w.linkInDoubt); p.w.heardAt.Load().After(since) {
		return silence.BlamePublisher
	}
	return silence.BlameEither
}
