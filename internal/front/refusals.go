package front

import (
	"errors"

	"github.com/hushdex/hushdex/internal/access"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/route"
)

// A cause is why a lookup is refused. Readers get only a status, and the operator gets this.
type cause uint8

const (
	// unstated leaves the cause to exchange.countRefusal.
	unstated cause = iota
	cpuShort
	diskShort
	largeSlotsShort
	memoryShort
	nodesOverloaded
	notServing
	nodesUnavailable
	nodesSilent
	recordsUnreadable
	readerGone
	prefixTooShort
	answerTooLarge
	workersDown
	overCap
	outdatedReaders
	causes
)

func (c cause) String() string {
	return [causes]string{
		"", "cpu", "disk", "large_slots", "memory", "nodes_overloaded", "not_serving", "nodes_unavailable", "nodes_silent",
		"records_unreadable", "reader_gone", "prefix_too_short", "answer_too_large", "workers_down", "over_cap", "outdated_keys",
	}[c]
}

func refused(status lookup.Status, why cause) result {
	return result{Reply: lookup.Reply{Status: status}, cause: why}
}

// failedResult is that of a lookup which a router has given up.
func failedResult(err error) result {
	switch {
	case errors.Is(err, route.ErrOverloaded):
		return refused(lookup.Overloaded, nodesOverloaded)
	case errors.Is(err, route.ErrRefused):
		return refused(lookup.Unavailable, nodesUnavailable)
	}
	return refused(lookup.Unavailable, nodesSilent)
}

// countRefusal takes any result that is not OK. One whose cause is unstated is from the replica, or too large.
func (x *exchange) countRefusal(r *result) {
	why := r.cause
	if why == nodesSilent {
		x.server.replica.Suspect(x.Queries[r.ID].Key.Slot())
	}
	switch {
	case r.Status == lookup.Later, r.Status == lookup.OverBudget:
		return
	case x.conn.Closed():
		why = readerGone
	case r.Status == lookup.TooLarge && x.Queries[r.ID].Wide(x.server.keys()):
		why = prefixTooShort
	case r.Status == lookup.TooLarge:
		why = answerTooLarge
	case why != unstated:
	case r.Status == lookup.Overloaded:
		why = diskShort
	default:
		why = notServing
	}
	x.server.noteRefusal(x.account, why)
}

// noteRefusal counts one. The account may be nil.
func (s *Server) noteRefusal(account *access.Account, why cause) {
	if s.metrics.refusals[why].Inc(); account != nil {
		account.Refused(why == overCap)
	}
}
