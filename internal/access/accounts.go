package access

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	// Grace is how long a node still answers a front that lacks a revocation. Fronts learn of one a moment after nodes do.
	Grace = replication.Lease - replication.RenewPeriod
	// measureEvery is a little less than the time between two reports.
	measureEvery = replication.RenewPeriod * 3 / 4
)

// Accounts has a server's accounts. It is safe for concurrent use.
type Accounts struct {
	keyless *Account
	table   atomic.Pointer[table]
	// noKey and unknownKey count the requests that were turned away.
	noKey, unknownKey atomic.Uint64

	mu         sync.Mutex
	measuredAt time.Time
	// answered is each account's count at that time, and answering their rate together.
	answered        map[*Account]uint64
	answering, peak uint64
	// reported has the rates of the last two reports, of which the leader's sum may have either.
	reported [2]map[index.ReaderID]uint64
}

// A table is never changed once shared.
type table struct {
	byHash map[index.TokenHash]*Account
	// all starts with the keyless account.
	all []*Account
	// narrowings has the last that is due, and any later ones, in order.
	narrowings []narrowing
}

// A narrowing is a map that took access away, and the time from which lookups that were let in by an older one are refused.
type narrowing struct {
	version uint64
	due     time.Time
}

// NewAccounts returns accounts that let anyone in, until Follow is called.
func NewAccounts() *Accounts {
	as := &Accounts{keyless: newAccount(0, index.Keyless)}
	as.table.Store(&table{all: []*Account{as.keyless}})
	return as
}

// Follow takes a new list. Others have Grace to get it too, from when this server was last ready with an earlier one, if ever.
// So a server that hears of a revocation late does not prolong it. Calls must not overlap.
func (as *Accounts) Follow(readers index.Readers, readyAt time.Time) {
	old := as.table.Load()
	next := &table{byHash: map[index.TokenHash]*Account{}, all: []*Account{as.keyless}, narrowings: old.narrowed(readers.NarrowedAt, readyAt)}
	for _, key := range readers.Keys {
		a := old.byHash[key.Hash]
		if a == nil {
			a = newAccount(key.Hash.ID(), key.Name)
		}
		a.floor.Store(key.Floor)
		a.ceiling.Store(key.Cap)
		next.byHash[key.Hash], next.all = a, append(next.all, a)
	}
	for hash, a := range old.byHash {
		if next.byHash[hash] == nil {
			a.ended.Store(true)
			a.floor.Store(0)
		}
	}
	as.keyless.ended.Store(readers.KeysOnly)
	as.keyless.ceiling.Store(readers.KeylessCap)
	as.table.Store(next)
}

func (t *table) narrowed(version uint64, readyAt time.Time) []narrowing {
	kept := slices.DeleteFunc(slices.Clone(t.narrowings), func(n narrowing) bool { return n.version > version }) // as after a restore
	for len(kept) > 1 && !readyAt.Before(kept[1].due) {
		kept = kept[1:]
	}
	if version == 0 || len(kept) > 0 && kept[len(kept)-1].version == version {
		return kept
	}
	return append(kept, narrowing{version, readyAt.Add(Grace)})
}

// Outdated reports whether a lookup that was let in by the map of some version must be refused, since its reader may have lost access.
func (as *Accounts) Outdated(version uint64, now time.Time) bool {
	for _, n := range as.table.Load().narrowings {
		if version < n.version && !now.Before(n.due) {
			return true
		}
	}
	return false
}

// Identify returns the account of a request with some Authorization header, or why it is turned away.
func (as *Accounts) Identify(authorization string) (*Account, error) {
	token := tokenIn(authorization)
	if token == "" {
		if as.keyless.Ended() {
			as.noKey.Add(1)
			return nil, ErrNoKey
		}
		return as.keyless, nil
	}
	if a := as.table.Load().byHash[Hash(token)]; a != nil {
		return a, nil
	}
	as.unknownKey.Add(1)
	return nil, ErrUnknownKey
}

// Report returns what the catalog's leader is to be told, or nil if there is nothing.
func (as *Accounts) Report() *replication.Use {
	now := time.Now()
	as.mu.Lock()
	defer as.mu.Unlock()
	all := as.table.Load().all
	if now.Sub(as.measuredAt) >= measureEvery {
		as.measure(all, now)
	}
	use := &replication.Use{Answering: as.answering, Peak: as.peak}
	for _, a := range all {
		if u := a.use(); u.Lookups > 0 {
			use.Readers = append(use.Readers, u)
		}
	}
	if len(use.Readers) == 0 && use.Peak == 0 {
		return nil
	}
	return use
}

// measure needs mu.
func (as *Accounts) measure(all []*Account, now time.Time) {
	elapsed, sum := now.Sub(as.measuredAt), 0.0
	answered, rates := map[*Account]uint64{}, map[index.ReaderID]uint64{}
	for _, a := range all {
		answered[a] = a.measure(elapsed)
		sum += float64(answered[a]) - float64(as.answered[a])
		rates[a.id] = a.use().Rate
	}
	as.measuredAt, as.answered, as.reported = now, answered, [2]map[index.ReaderID]uint64{rates, as.reported[0]}
	as.answering = uint64(max(float64(as.answering)+sum/elapsed.Seconds(), 0) / 2)
}

// Hear takes the leader's reply, which may be nil.
func (as *Accounts) Hear(total *replication.Use) {
	as.mu.Lock()
	defer as.mu.Unlock()
	rates, evenPart := map[index.ReaderID]uint64{}, 0.0
	if total != nil {
		as.peak, evenPart = max(as.peak, total.Peak), total.KeylessPart
		for _, r := range total.Readers {
			rates[r.ID] = r.Rate
		}
	}
	for _, a := range as.table.Load().all {
		a.hear(rates[a.id], max(as.reported[0][a.id], as.reported[1][a.id]), evenPart)
	}
}
