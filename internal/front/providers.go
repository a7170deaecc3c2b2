package front

import (
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/access"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/node/scan"
	"github.com/hushdex/hushdex/internal/node/serve"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/proto/version"
	"github.com/hushdex/hushdex/internal/records"
	"github.com/hushdex/hushdex/internal/web"
)

// termsTicks is how often the terms are renewed, in ticks of upkeepEvery. With behindTicks it stays well within records.SettleTime.
const termsTicks = 5

// apps is what a front keeps for the readers of protocol 6.
type apps struct {
	horizon records.Horizon // only for advance
	// terms has those for copies that are seconds and minutes old. It is nil while the process's records are not up to date.
	terms atomic.Pointer[[2]records.Terms]
}

// advance is called once a tick.
func (a *apps) advance(own *replica.Records, tick int, upToDate bool) {
	if !upToDate {
		a.withdraw()
	} else if tick%termsTicks == 0 {
		seconds, minutes := a.horizon.Advance(own, time.Now())
		a.terms.Store(&[...]records.Terms{seconds, minutes})
	}
}

// withdraw makes later answers name nothing. A process without records can still give those, through the nodes.
func (a *apps) withdraw() { a.terms.Store(nil) }

// termsFor must be called before the lookups begin, so that their answers are made from the span's last version or a later one.
func (a *apps) termsFor(claim lookup.Claim) *records.Terms {
	switch terms := a.terms.Load(); {
	case terms == nil:
		return &records.NoTerms
	case claim&lookup.MinutesOld != 0:
		return &terms[1]
	default:
		return &terms[0]
	}
}

// speaksProtocol6 waits for the cluster version, so that no reader brings that protocol to an older front. A local copy's readers would save nothing.
func (s *Server) speaksProtocol6() bool {
	return !s.isCopy && s.replica.ClusterVersion() >= version.Seventh
}

// providerRecords gives a copy only if it is up to date, since its reader goes by its age alone. The download checks that the server is ready.
// It does not wait for the terms, which come up to termsTicks after a balancer has begun to send readers.
func (s *Server) providerRecords(r *web.Request, account *access.Account) {
	if !s.speaksProtocol6() || s.gateways.behind.Load() {
		reject(r, refusals[lookup.Unavailable])
		return
	}
	s.download(r, r.Reader, &download{account: account, update: records.RespondWithProviders})
}

// flatten returns the two parts of a reply of protocol 6. The bucket lasts until the scratch's next use.
func (x *exchange) flatten(sc *serve.Scratch, r *result, bucket lookup.Bucket) (preamble []byte, _ lookup.Bucket, err error) {
	id, last := r.ID, x.terms.Last
	// A replica that has started again since the terms were made may follow another log.
	if last != (lookup.Mark{}) && (r.records == nil || !r.records.records.Knows(last)) && !x.server.knows(last) {
		return nil, nil, replica.ErrUnavailable
	}
	if !bucket.IsFlat() { // It has come from several shards, or to a process without records, and names nothing.
		if sc.Entries, err = bucket.AppendEntries(sc.Entries[:0]); err != nil {
			return nil, nil, err
		}
		var w lookup.BucketWriter
		w.BeginFor(nil, int(x.Queries[id].Bits), &x.Held)
		for i := range sc.Entries {
			if e := &sc.Entries[i]; e.Context == nil || e.Provider == nil {
				return nil, nil, records.ErrMissing
			}
			w.Add(&sc.Entries[i])
		}
		if bucket = w.End(); len(bucket) > lookup.MaxBucketSize {
			return nil, nil, scan.ErrTooLarge
		}
	}
	if id == 0 && x.renews && len(bucket)+len(x.terms.Renewing) <= lookup.MaxBucketSize {
		return x.terms.Renewing, bucket, nil
	}
	return x.terms.Preamble, bucket, nil
}
