package access

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	// floorMargin covers a reader's hedges and retries, and the error in each server's part.
	floorMargin = 1.125
	// maxConnections is how many of a key's connections one server gives precedence.
	maxConnections = 256
	// Each second, a key with a floor has so much time of a core for handshakes and other work that is no lookup, and upkeepPerLookup for each lookup of its floor.
	upkeepAtLeast, upkeepPerLookup = 10 * time.Millisecond, 10 * time.Microsecond
)

// A Grade is how some lookups are treated.
type Grade uint8

const (
	// Ordinary lookups take their turn in their address's fair share.
	Ordinary Grade = iota
	// Assured ones are within their key's floor, and go first.
	Assured
	// OverCap ones are refused.
	OverCap
)

// An Account is one key in one server, or all readers without one. It is safe for concurrent use.
type Account struct {
	id   index.ReaderID
	name string
	// share is where its assured work waits.
	share *admission.Network
	// floor and ceiling are for the whole cluster. ended is set while the account lets nobody in.
	floor, ceiling atomic.Uint32
	ended          atomic.Bool
	connections    atomic.Int32

	lookups, overCap, refused atomic.Uint64

	mu                             sync.Mutex
	floorTokens, capTokens, upkeep bucket
	// rate is how many lookups this server is asked a second, as of when it had counted so many. others is the same for all other servers.
	rate, others float64
	counted      uint64
	// drawn has what each address has had of a cap that many share, since drawnSince.
	drawn      map[*admission.Reader]float64
	drawnSince time.Time
}

func newAccount(id index.ReaderID, name string) *Account {
	return &Account{id: id, name: name, share: admission.NewAssuredNetwork(), drawn: map[*admission.Reader]float64{}}
}

// Ended reports whether its readers must be turned away, although they were let in before.
func (a *Account) Ended() bool { return a.ended.Load() }

// HasFloor reports whether any of its lookups can be assured.
func (a *Account) HasFloor() bool { return a.floor.Load() > 0 }

// Reader returns whose share its assured lookups come out of.
func (a *Account) Reader() *admission.Reader { return &a.share.Others }

// Admit counts and grades some lookups from a network. Only those of the usual size can be assured.
func (a *Account) Admit(lookups int, usualSize bool, network *admission.Reader, now time.Time) Grade {
	a.lookups.Add(uint64(lookups))
	n, floor, ceiling := float64(lookups), float64(a.floor.Load()), float64(a.ceiling.Load())
	if floor == 0 && ceiling == 0 {
		return Ordinary
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case ceiling > 0 && !a.withinCap(n, part(ceiling, a.rate, a.others), network, now):
		a.overCap.Add(uint64(lookups))
		return OverCap
	case usualSize && a.floorTokens.take(n, part(floor*floorMargin, a.rate, a.others), now):
		return Assured
	}
	return Ordinary
}

// withinCap needs mu. Strangers share the cap of the readers without a key, so an address must leave
// half as many tokens as it has taken in this second. One that floods then leaves some for all that ask less.
func (a *Account) withinCap(n, rate float64, network *admission.Reader, now time.Time) bool {
	if a.id != 0 {
		return a.capTokens.take(n, rate, now)
	}
	if now.Sub(a.drawnSince) > time.Second {
		clear(a.drawn)
		a.drawnSince = now
	}
	if a.capTokens.level(rate, now) <= a.drawn[network]/2 {
		return false
	}
	a.capTokens.tokens -= n
	a.drawn[network] += n
	return true
}

// Refused counts an admitted lookup that got no answer.
func (a *Account) Refused() { a.refused.Add(1) }

// Join implements web.Guarantee.
func (a *Account) Join() bool {
	if a.connections.Add(1) > maxConnections {
		a.Leave()
		return false
	}
	return true
}

// Leave implements web.Guarantee.
func (a *Account) Leave() { a.connections.Add(-1) }

// Draw implements web.Guarantee. It takes nothing of the floor, which a stranger at the same address could otherwise use up with handshakes.
func (a *Account) Draw(cost time.Duration, now time.Time) *admission.Reader {
	floor := a.floor.Load()
	a.mu.Lock()
	defer a.mu.Unlock()
	rate := float64(upkeepAtLeast) + float64(upkeepPerLookup)*min(a.rate, float64(floor))
	if floor == 0 || !a.upkeep.take(float64(cost), rate, now) {
		return nil
	}
	return &a.share.Handshakes
}

// measure follows the rate, and returns how many lookups have been admitted and not refused so far.
func (a *Account) measure(elapsed time.Duration) (answered uint64) {
	refused := a.overCap.Load() + a.refused.Load() // first, so that it is no more than the next
	lookups := a.lookups.Load()
	a.mu.Lock()
	defer a.mu.Unlock()
	a.rate, a.counted = (a.rate+float64(lookups-a.counted)/elapsed.Seconds())/2, lookups
	return lookups - refused
}

func (a *Account) use() replication.ReaderUse {
	a.mu.Lock()
	defer a.mu.Unlock()
	return replication.ReaderUse{ID: a.id, Rate: uint64(a.rate + 0.5), Lookups: a.lookups.Load(), OverCap: a.overCap.Load(), Refused: a.refused.Load()}
}

// hear takes the whole cluster's rate, which has this server's as it was reported.
func (a *Account) hear(total, reported uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.others = max(float64(total)-float64(reported), 0)
}
