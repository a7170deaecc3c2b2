package repair

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hushdex/hushdex/internal/node/replica/pace"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	// pageTimeout is how long a source may be silent before the next source is tried.
	pageTimeout = 3 * time.Second
	// Each page that comes after that makes the wait longer, by up to maxExtraWait. A source that is dead sends none.
	maxExtraWait = 30 * time.Second
	declinePause = 100 * time.Millisecond
	// sourceBackoff is how long a lane avoids a source that failed.
	sourceBackoff = 30 * time.Second
)

// A pageStream is the state of asking for one page after another.
type pageStream struct {
	// request is the ID of the page awaited, or 0. askAt is when to ask again, unless bytes move.
	request uint64
	askAt   time.Duration
	// wait names no address unless a node owes the page.
	wait loop.Wait
	// peers are the nodes among its sources. instead is the one to ask next, if the last crawled.
	peers   []loop.Addr
	instead loop.Addr
	// source is a place in the list of sources. A lane whose usual source failed stays with another until fallbackUntil.
	source        int
	fallbackUntil time.Duration
}

// A pager sends and paces the requests of all of a node's streams.
type pager struct {
	env    loop.Env
	pacer  *pace.Pacer
	copied prometheus.Counter
	wake   func()
	// extraWait is added to pageTimeout.
	extraWait time.Duration
	// receivedAt is when the last page came.
	receivedAt time.Duration
	// answered has, for each node, when the newest request that it has answered was sent.
	answered map[loop.Addr]time.Duration
	ways     loop.Ways
	// left is the last source that was given up for crawling, at leftAt, and better is the one to ask in its place.
	left, better loop.Addr
	leftAt       time.Duration
}

// crawled reports whether the stream's source has been given up. That ends the request of every stream that shares its connection.
func (p *pager) crawled(s *pageStream) bool {
	if s.request == 0 || s.wait.With == "" {
		return false
	}
	if better := p.ways.Leave(p.env, s.wait.With, loop.Bulk, s.peers); better != "" {
		p.left, p.better, p.leftAt = s.wait.With, better, p.env.Now()
	}
	return s.wait.With == p.left && s.wait.Began < p.leftAt
}

func (p *pager) due(s *pageStream) bool {
	if p.crawled(s) {
		s.instead, s.wait, s.askAt = p.better, loop.Wait{}, 0
	}
	awaited := s.request != 0 && s.wait.With != "" && s.wait.Silence(p.env, p.answered[s.wait.With]) < pageTimeout+p.extraWait
	return !awaited && p.env.Now() >= s.askAt
}

func (p *pager) askRecords(s *pageStream, sources []Source, m replication.RecordsRequest) {
	if source := p.next(s, sources); source != nil {
		m.ID = s.request
		source.AskRecords(m)
	}
}

func (p *pager) askEntries(s *pageStream, sources []Source, m replication.EntriesRequest) {
	if source := p.next(s, sources); source != nil {
		m.ID = s.request
		source.AskEntries(m)
	}
}

// next begins a request, and returns its source, which is another if the last one failed. It returns nil if there is none.
func (p *pager) next(s *pageStream, sources []Source) Source {
	now := p.env.Now()
	if s.request != 0 {
		s.source, s.fallbackUntil = s.source+1, now+sourceBackoff
	}
	s.peers = s.peers[:0]
	for i, source := range sources {
		if addr := AddrOf(source); addr != "" {
			if s.peers = append(s.peers, addr); addr == s.instead {
				s.source = i
			}
		}
	}
	s.request, s.askAt = p.env.Rand().Uint64()|1, now+pageTimeout+p.extraWait
	if s.instead != "" { // Its first bytes may have to cross the same narrow link.
		s.instead, s.askAt = "", s.askAt+2*pageTimeout
	}
	if s.wait = (loop.Wait{Lane: loop.Bulk, Began: now}); len(sources) == 0 {
		return nil
	}
	source := sources[s.source%len(sources)]
	s.wait.With = AddrOf(source)
	return source
}

// received notes that a page has arrived, and paces the next.
func (p *pager) received(s *pageStream, size int) {
	p.copied.Add(float64(size))
	p.ways.Finished(p.env, s.wait.With)
	p.endWait(s)
	now := p.env.Now()
	wait := p.pacer.PageWait(now)
	s.request, s.askAt, p.receivedAt = 0, now+wait, now
	p.extraWait -= p.extraWait / 32
	if wait > 0 {
		p.env.After(wait, p.wake)
	}
}

func (p *pager) declined(s *pageStream) {
	p.endWait(s)
	s.askAt = p.env.Now() + declinePause
}

func (p *pager) endWait(s *pageStream) {
	p.answered[s.wait.With] = max(p.answered[s.wait.With], s.wait.Began)
	s.wait = loop.Wait{}
}

// cameLate takes a page that is no longer awaited, and returns how much longer others now have.
// From a slow disk or archive, they would all be asked for again as well, for ever.
func (p *pager) cameLate() (more time.Duration) {
	more = min(pageTimeout, maxExtraWait-p.extraWait)
	p.extraWait += more
	return more
}
