package access

import (
	"maps"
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
	// openingsPastCap is how many requests a second a relay may have opened past its cap. Each of its gateways asks for records once a second.
	openingsPastCap = 1000
	// SequelPause is the time between two tries of a sequel.
	SequelPause = 250 * time.Millisecond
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

	mu                                       sync.Mutex
	floorTokens, capTokens, upkeep, openings bucket
	// extra is what wide lookups have asked of the cap since the last measure. It counts in the rate, by which servers share that.
	extra uint64
	// rate is how many lookups this server is asked a second, as of when it had counted so many.
	// total is the same for the whole cluster, as last heard, and others its part at other servers.
	rate, total, others float64
	counted             uint64
	// evenPart is replication.Use.KeylessPart in the account of the readers without a key.
	evenPart float64
	// drawn has what each address has had of a cap that many share, since drawnSince.
	drawn      map[*admission.Reader]float64
	drawnSince time.Time
	// yielding has until when an address's new lookups leave the cap to a sequel that waits. nil stands for every address.
	yielding map[*admission.Reader]time.Time
}

func newAccount(id index.ReaderID, name string) *Account {
	return &Account{id: id, name: name, share: admission.NewAssuredNetwork(), drawn: map[*admission.Reader]float64{}, yielding: map[*admission.Reader]time.Time{}}
}

// Ended reports whether its readers must be turned away, although they were let in before.
func (a *Account) Ended() bool { return a.ended.Load() }

// HasFloor reports whether any of its lookups can be assured.
func (a *Account) HasFloor() bool { return a.floor.Load() > 0 }

// Reader returns whose share its assured lookups come out of.
func (a *Account) Reader() *admission.Reader { return &a.share.Others }

// A Size is how much a lookup asks for. The zero value is the usual one.
type Size struct {
	// Wide is set for one that is never within a floor.
	Wide bool
	// Extra is how many more lookups it takes of a cap.
	Extra int
	// Sequel is set for a request that completes a lookup already answered, and is tried until it is within the cap.
	Sequel bool
}

// Count adds lookups to the operator's list, and to the rate by which servers share the limits.
func (a *Account) Count(lookups int) { a.lookups.Add(uint64(lookups)) }

// Admit takes some lookups from a network. It returns how many of them are past the cap, and must be refused,
// and whether the others are within the floor, and go first. Count must follow, or Refund for what turns out to be no lookup.
func (a *Account) Admit(lookups int, size Size, network *admission.Reader, now time.Time) (overCap int, assured bool) {
	n, floor, ceiling := float64(lookups), float64(a.floor.Load()), float64(a.ceiling.Load())
	if floor == 0 && ceiling == 0 {
		return 0, false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if ceiling > 0 {
		a.extra += uint64(lookups * size.Extra)
		n = a.withinCap(n, float64(1+size.Extra), size.Sequel, ceiling, network, now)
	}
	if floor *= floorMargin; floor > 0 && n > 0 && !size.Wide {
		a.floorTokens.fillPart(a.part(floor), floor, now)
		assured = a.floorTokens.take(n)
	}
	return lookups - int(n), assured
}

// AdmitExtra reports whether a lookup that was admitted as a usual one is within the cap at its true size.
func (a *Account) AdmitExtra(size Size, network *admission.Reader, now time.Time) bool {
	ceiling := float64(a.ceiling.Load())
	if ceiling == 0 {
		return true
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.extra += uint64(size.Extra)
	return a.withinCap(1, float64(size.Extra), false, ceiling, network, now) > 0
}

// MayOpenPastCap reports whether an encapsulated request that is past the cap may still be opened, since it may be no lookup.
func (a *Account) MayOpenPastCap(now time.Time) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.openings.fill(openingsPastCap, openingsPastCap, now)
	return a.openings.take(1)
}

// Refund undoes Admit for one request that has turned out to be no lookup. If it went first, its cost counts as upkeep, while that lasts.
func (a *Account) Refund(overCap, assured bool, cost time.Duration, now time.Time) {
	assured = assured && a.Draw(cost, now) != nil
	a.mu.Lock()
	defer a.mu.Unlock()
	if !overCap && a.ceiling.Load() > 0 {
		a.capTokens.tokens++
	}
	if assured {
		a.floorTokens.tokens++
	}
}

// part returns how much of a limit for the whole cluster this server may use, and needs mu. That is all of it while the
// reader keeps within it, so that it may turn to any server, also without the catalog. Past it, servers share it by their demand.
func (a *Account) part(limit float64) float64 {
	switch {
	case a.total <= limit || a.others == 0:
		return limit
	case a.id == 0: // or a flood at one server would leave nothing for those who ask another
		return min(a.evenPart, limit)
	}
	return max(limit-a.others, limit*a.rate/(a.rate+a.others))
}

// withinCap returns how many of n lookups are within the cap, and needs mu. New lookups leave its tokens to a sequel that waits.
// Other addresses' do so only if none is left, so a stranger's flood of sequels shuts out nobody.
func (a *Account) withinCap(n, each float64, sequel bool, ceiling float64, network *admission.Reader, now time.Time) float64 {
	if now.Sub(a.drawnSince) > time.Second {
		clear(a.drawn)
		maps.DeleteFunc(a.yielding, func(_ *admission.Reader, until time.Time) bool { return now.After(until) })
		a.drawnSince = now
	}
	if !sequel && (now.Before(a.yielding[network]) || now.Before(a.yielding[nil])) {
		return 0
	}
	if n = a.spendCap(n, each, ceiling, network, now); n == 0 && sequel {
		if a.capTokens.tokens <= 0 {
			network = nil
		}
		a.yielding[network] = now.Add(2 * SequelPause)
	}
	return n
}

// spendCap takes tokens for as many of n lookups as it can, and needs mu. It leaves no debt, which would shut out those who ask next.
// So each takes at most half a second's tokens, or it could never have enough.
//
// Strangers share the cap of the readers without a key, so an address must leave half as many tokens as it has
// taken in this second. One that floods then leaves some for all that ask less.
func (a *Account) spendCap(n, each, ceiling float64, network *admission.Reader, now time.Time) float64 {
	part := a.part(ceiling)
	each = max(min(each, part/2), 1)
	if a.id != 0 {
		a.capTokens.fillPart(part, ceiling, now)
		return a.capTokens.spend(n, each, a.capTokens.tokens)
	}
	a.capTokens.fill(part, part, now)
	if n = a.capTokens.spend(n, each, (2*a.capTokens.tokens-a.drawn[network])/3); n > 0 {
		a.drawn[network] += n * each
	}
	return n
}

// Surcharge takes more of the floor for an assured lookup that has cost as much as several.
func (a *Account) Surcharge(lookups int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.floorTokens.tokens -= float64(lookups)
}

// Refused counts a lookup that got no answer, for its cap or for another reason.
func (a *Account) Refused(overCap bool) {
	if overCap {
		a.overCap.Add(1)
	} else {
		a.refused.Add(1)
	}
}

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
	if a.upkeep.fill(rate, rate, now); floor == 0 || !a.upkeep.take(float64(cost)) {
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
	a.rate, a.counted, a.extra = (a.rate+float64(lookups-a.counted+a.extra)/elapsed.Seconds())/2, lookups, 0
	return lookups - refused
}

func (a *Account) use() replication.ReaderUse {
	a.mu.Lock()
	defer a.mu.Unlock()
	return replication.ReaderUse{ID: a.id, Rate: uint64(a.rate + 0.5), Lookups: a.lookups.Load(), OverCap: a.overCap.Load(), Refused: a.refused.Load()}
}

// hear takes the whole cluster's rate, which has this server's as it was reported.
func (a *Account) hear(total, reported uint64, evenPart float64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.total, a.others, a.evenPart = float64(total), max(float64(total)-float64(reported), 0), evenPart
}
