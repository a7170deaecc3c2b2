package loop

import (
	"maps"
	"time"
)

const (
	// A way is judged once data has moved on it for judgeAfter without a break. One that is not watched for watchGap has had a break.
	judgeAfter, watchGap = 2 * time.Second, 500 * time.Millisecond
	// Under crawlRate bytes a second, a transfer is given up for a better way. A faster one would waste too much of what it has carried.
	crawlRate = 256 << 10
	// A way is better than another if it is betterBy times as fast.
	betterBy = 4
	// A rate counts for rememberFor, and then until a transfer finishes.
	rememberFor = time.Minute
	// After maxTurns without a finished transfer, the next is left to finish.
	maxTurns = 3
)

// Ways decides when a transfer that moves is given up for another peer that can serve it. A way that crawls is left for one
// that has not been tried. If that crawls too, the narrow link is likely this process's own, so the faster of them is kept.
type Ways struct {
	ways  map[Addr]*way
	turns int
}

type way struct {
	// Data has moved from since until seenAt. The connection had carried so many bytes when that began.
	since, seenAt time.Duration
	carried       uint64
	moving        bool
	// rate is in bytes a second, as of ratedAt. It is 0 if unknown, and tried is then set if the way was turned to and has finished nothing.
	rate    float64
	ratedAt time.Duration
	tried   bool
}

func (w *Ways) of(peer Addr) *way {
	if w.ways == nil {
		w.ways = map[Addr]*way{}
	}
	if w.ways[peer] == nil {
		w.ways[peer] = new(way)
	}
	return w.ways[peer]
}

// Choose is called regularly while a transfer with a peer is awaited. If that crawls and another of the peers may be
// faster, it returns that peer, and whether its rate is known. Otherwise it returns "".
func (w *Ways) Choose(env Env, with Addr, lane Lane, peers []Addr) (better Addr, known bool) {
	current := w.of(with)
	if !current.measure(env.Now(), env.Progress(with, lane)) || current.rate >= crawlRate || w.turns >= maxTurns {
		return "", false
	}
	if better = w.better(env, with, peers); better != "" {
		next := w.of(better)
		known = next.rate > 0
		next.rate, next.ratedAt, next.tried = 0, env.Now(), true
		w.turns++
	}
	return better, known
}

// Leave is Choose for a transfer that is cheap to begin again. If it returns a peer, it has hung up, so that nothing is sent twice at once.
func (w *Ways) Leave(env Env, with Addr, lane Lane, peers []Addr) (better Addr) {
	if better, _ = w.Choose(env, with, lane, peers); better != "" {
		env.HangUp(with, lane)
	}
	return better
}

// Rate notes that a way has carried so many bytes in so much time.
func (w *Ways) Rate(env Env, peer Addr, bytes uint64, took time.Duration) {
	w.of(peer).setRate(env.Now(), bytes, took)
}

func (w *way) setRate(now time.Duration, bytes uint64, took time.Duration) {
	w.rate, w.ratedAt, w.tried = max(1, float64(bytes)/max(took, time.Microsecond).Seconds()), now, false
}

// measure reports whether data has moved for long enough to have a rate.
func (w *way) measure(now time.Duration, p Progress) bool {
	carried := p.Received + p.Sent
	if !w.moving || now-w.seenAt > watchGap || carried < w.carried {
		w.since, w.carried = now, carried
	}
	if w.moving, w.seenAt = p.Moving, now; !p.Moving || now-w.since < judgeAfter {
		return false
	}
	w.setRate(now, carried-w.carried, now-w.since)
	return true
}

func (w *Ways) better(env Env, than Addr, peers []Addr) Addr {
	var fastest Addr
	var rate float64
	var untried []Addr
	for _, peer := range peers {
		switch other := w.of(peer); {
		case peer == than || other.tried:
		case other.rate == 0:
			untried = append(untried, peer)
		case other.rate > rate:
			fastest, rate = peer, other.rate
		}
	}
	switch {
	case rate >= betterBy*w.of(than).rate:
		return fastest
	case fastest == "" && len(untried) > 0:
		return untried[env.Rand().IntN(len(untried))]
	}
	return ""
}

// Finished notes that a transfer with a peer has ended well.
func (w *Ways) Finished(env Env, with Addr) {
	w.turns, w.of(with).tried = 0, false
	now := env.Now()
	maps.DeleteFunc(w.ways, func(_ Addr, other *way) bool { return now-max(other.ratedAt, other.seenAt) > rememberFor })
}
