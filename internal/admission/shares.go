package admission

import (
	"hash/maphash"
	"math"
	"net/netip"
	"sync"
	"time"
)

// A Cost is work done for a reader, in about microseconds of a core.
type Cost float64

// RequestCost is the cost of any request, also of one that is refused.
const RequestCost Cost = 15

// BodyCost returns the cost of reading a request's body, and of refusing the lookups in it.
func BodyCost(bytes int) Cost { return Cost(bytes) / 32 }

// AnswerCost returns the cost of answering some lookups with so many entries and bytes in all.
func AnswerCost(lookups, entries, bytes int) Cost {
	return Cost(2*lookups) + Cost(entries)/16 + Cost(bytes)/1024
}

const (
	// memory is the time in which a reader's past work fades to a third. It spans several of an app's lookups.
	memory = time.Second
	// NewFor is how long a connection takes to have an account that says how busy it is.
	NewFor = 2 * memory
	// The limit of a reader's wait stays within these. A queue that no reader may wait in would leave the cores idle.
	minLimit, maxLimit = 2 * time.Millisecond, 500 * time.Millisecond
	// heavyWork is a fiftieth of a core, or the most that an address can put before others' requests at one go.
	heavyWork Cost = 20_000
)

// An Account is the recent work done for one connection, one address or everyone. The zero value has had none.
type Account struct {
	work Cost
	// weighted is the same work, each piece multiplied by the work of the account below that it was for.
	// So weighted/work is how busy those accounts are, as seen by an average piece of work.
	weighted Cost
	at       time.Time
}

func (a *Account) add(cost, below Cost, now time.Time) {
	if since := now.Sub(a.at); since > 0 {
		fade := Cost(math.Exp(-float64(since) / float64(memory)))
		a.work, a.weighted, a.at = a.work*fade, a.weighted*fade, now
	}
	a.work += cost
	a.weighted += cost * below
}

// A Reader is who a request is from.
type Reader struct {
	Address netip.Addr
	// Connection is nil behind a proxy, whose connections are shared.
	Connection *Account
	// New is set if the connection is younger than NewFor.
	New bool
	// Weight is how many readers' shares one without a Connection has, if more than one.
	Weight int
}

// Network returns the address that a counts as. One machine can have a whole IPv6 /64.
func Network(a netip.Addr) netip.Addr {
	if !a.Unmap().Is6() {
		return a
	}
	bytes := a.As16()
	clear(bytes[8:])
	return netip.AddrFrom16(bytes)
}

// Shares ranks readers by their recent work: addresses against each other, and the connections of
// one address against each other. In overload the busiest are refused first, which evens the shares out.
type Shares struct {
	mu   sync.Mutex
	seed maphash.Seed
	all  Account
	// addresses is indexed by a hash, so it holds no address and cannot grow. Two that collide share an account.
	addresses [1 << 16]address
}

type address struct {
	Account
	// newcomers stands for all of the address's new connections. Otherwise a reader could leave its account behind by reconnecting.
	newcomers Account
}

// NewShares returns shares in which nobody has had any work.
func NewShares() *Shares { return &Shares{seed: maphash.MakeSeed()} }

// A Rank is how busy a reader is.
type Rank struct {
	// Limit is how long its requests may wait in overload: ShedAfter if it is as busy as the readers of most work, and longer if less so.
	Limit time.Duration
	// heavy is its address's account, if that has lately had so much work that a Pacer should order its requests.
	heavy *Account
}

// Charge counts work for a reader, which must be more than none.
func (s *Shares) Charge(r Reader, cost Cost, now time.Time) Rank {
	address := &s.addresses[maphash.Comparable(s.seed, Network(r.Address).As16())%uint64(len(s.addresses))]
	s.mu.Lock()
	defer s.mu.Unlock()
	busy := Cost(1)
	if c := r.Connection; c != nil {
		c.add(cost, 0, now)
		if r.New {
			c = &address.newcomers
			c.add(cost, 0, now)
		}
		address.add(cost, c.work, now)
		busy = c.work * address.work / address.weighted
	} else {
		own := cost / Cost(max(r.Weight, 1))
		address.add(own, address.work+own, now)
	}
	s.all.add(cost, address.work, now)
	busy *= address.work * s.all.work / s.all.weighted
	rank := Rank{Limit: time.Duration(min(max(Cost(ShedAfter)/(busy*busy), Cost(minLimit)), Cost(maxLimit)))}
	if address.work > heavyWork {
		rank.heavy = &address.Account
	}
	return rank
}
