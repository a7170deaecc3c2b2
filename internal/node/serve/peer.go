package serve

import (
	"time"

	"github.com/hushdex/hushdex/internal/index"
)

const (
	// A peer that says nothing at all for hedgeAfter is passed over until it is heard again.
	hedgeAfter = 10 * time.Millisecond
	// After downAfter of silence nobody waits for a peer, so a lost group gives quick refusals.
	downAfter = 500 * time.Millisecond
	// probeEvery is how often a peer that is passed over is asked whether it is back.
	probeEvery = 100 * time.Millisecond
)

// A peer is what a forwarder knows of another node. The mesh reports no failures, so it is judged by its silence.
type peer struct {
	mesh                 string
	heard, asked, probed time.Time
	// silentSince is set once the peer has missed hedgeAfter, until it is heard.
	silentSince time.Time

	// inDemand is set while the last request is unanswered, and stays so if that was shared by several lookups.
	inDemand, shared bool
	waiting          []errand
	holding          *time.Timer // set while some wait
}

func (p *peer) silent() bool { return !p.silentSince.IsZero() }

// peer needs mu.
func (f *forwarder) peer(n index.Node) *peer {
	p := f.peers[n.Name]
	if p == nil {
		p = new(peer)
		f.peers[n.Name] = p
	}
	p.mesh = n.Mesh
	return p
}

// choose takes from an errand's untried replicas the first that is not silent, or else
// the first that is not down, or returns nil. It probes the silent ones, and needs mu.
func (f *forwarder) choose(e *errand, now time.Time) (best *peer) {
	var bestBit uint64
	for i := range e.replicas {
		at := (e.preferred + i) % len(e.replicas)
		if e.tried&(1<<at) != 0 || e.replicas[at].Name == f.server.name {
			continue
		}
		p := f.peer(e.replicas[at])
		if p.silent() {
			if now.Sub(p.asked) > 2*downAfter { // silence proves nothing while nobody asks
				p.silentSince = now
			}
			f.probe(p, now)
			if now.Sub(p.silentSince) >= downAfter {
				continue
			}
		}
		if best == nil || best.silent() && !p.silent() {
			best, bestBit = p, 1<<at
		}
	}
	e.tried |= bestBit
	return best
}

// probe tells a peer that is gone from one that is working on a slow answer. It needs mu.
func (f *forwarder) probe(p *peer, now time.Time) {
	if now.Sub(p.probed) > probeEvery { // other requests are no substitute: they may all be slow
		p.probed = now
		f.post(p, nil, now)
	}
}
