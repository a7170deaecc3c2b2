package front

import (
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
)

const (
	// These bound the large lookups under way, each of which may take 30 MiB: those that
	// asked for much, and default ones that met a key with thousands of entries.
	greedyAtOnce = 2
	largeAtOnce  = 64
	// largeEach keeps one address, which can ask for a crowded key in many ways, from taking the places and the cores.
	largeEach = 3
	// maxTurnWait is how long a large lookup waits for its turn before it is refused.
	maxTurnWait = time.Second
	// greedyRest is how long a greedy lookup's place stays empty afterwards, as a multiple of the time that completing its
	// answer took. Many nodes can scan for one front, which would otherwise spend a core on each place.
	greedyRest = 3
	maxRest    = maxTurnWait / 2
)

// turns lets a few at a time go on. Of those that wait, the least busy reader's goes first.
type turns struct {
	// each is the most that one address may have at once.
	each int

	mu      sync.Mutex
	free    int
	taken   map[netip.Addr]int
	waiting []*waiter
}

func newTurns(all, each int) turns { return turns{each: each, free: all, taken: map[netip.Addr]int{}} }

// A turn must be released once.
type turn struct {
	of      *turns
	network netip.Addr
}

type waiter struct {
	turn
	// limit is the reader's limit from admission.Shares, which is longer for a less busy reader.
	limit time.Duration
	then  func(*turn)
	timer *time.Timer
}

// take calls then once, on any goroutine, with a turn or else with nil.
func (t *turns) take(address netip.Addr, limit time.Duration, then func(*turn)) {
	w := &waiter{turn: turn{t, admission.Network(address)}, limit: limit, then: then}
	t.mu.Lock()
	if t.free > 0 && t.allows(w) {
		t.grant(w)
		t.mu.Unlock()
		then(&w.turn)
		return
	}
	defer t.mu.Unlock()
	w.timer = time.AfterFunc(maxTurnWait, func() {
		t.mu.Lock()
		at := slices.Index(t.waiting, w)
		if at >= 0 {
			t.waiting = slices.Delete(t.waiting, at, at+1)
		}
		t.mu.Unlock()
		if at >= 0 {
			then(nil)
		}
	})
	at, _ := slices.BinarySearchFunc(t.waiting, limit, func(other *waiter, limit time.Duration) int {
		if other.limit >= limit {
			return -1
		}
		return 1
	})
	t.waiting = slices.Insert(t.waiting, at, w)
}

// allows and grant need mu.
func (t *turns) allows(w *waiter) bool { return t.taken[w.network] < t.each }

func (t *turns) grant(w *waiter) {
	t.free--
	t.taken[w.network]++
}

// restSince releases the turn after a rest of some multiple of the time since its work began.
func (held *turn) restSince(began time.Time, multiple int) {
	if rest := min(time.Duration(multiple)*time.Since(began), maxRest); rest > 0 {
		time.AfterFunc(rest, held.release)
	} else {
		held.release()
	}
}

func (held *turn) release() {
	t := held.of
	t.mu.Lock()
	defer t.mu.Unlock()
	t.free++
	t.taken[held.network]--
	if t.taken[held.network] == 0 {
		delete(t.taken, held.network)
	}
	if at := slices.IndexFunc(t.waiting, t.allows); at >= 0 {
		w := t.waiting[at]
		t.waiting = slices.Delete(t.waiting, at, at+1)
		w.timer.Stop()
		t.grant(w)
		go w.then(&w.turn)
	}
}
