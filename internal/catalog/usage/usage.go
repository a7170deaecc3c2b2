// Package usage adds up what the nodes and fronts report of their readers.
package usage

import (
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// sumEvery keeps the leader from visiting every server for each server's report.
const sumEvery = replication.RenewPeriod / 4

// A Total is the use of the whole cluster. The zero value is ready.
type Total struct {
	byID map[index.ReaderID]replication.ReaderUse
	// reply is shared with notices, so it is replaced and never changed.
	reply *replication.Use
	dueAt time.Duration
}

// Reply returns what servers are told. If that is old, it first adds up what the servers that are up have reported.
func (t *Total) Reply(now time.Duration, readers index.Readers, reports func() []*replication.Use) *replication.Use {
	if now >= t.dueAt {
		t.dueAt = now + sumEvery
		t.sum(readers, reports())
	}
	return t.reply
}

func (t *Total) sum(readers index.Readers, reports []*replication.Use) {
	var next replication.Use
	var keyless []uint64
	if t.byID = map[index.ReaderID]replication.ReaderUse{}; t.reply != nil {
		next.Peak = t.reply.Peak
	}
	for _, report := range reports {
		next.Answering, next.Peak = next.Answering+report.Answering, max(next.Peak, report.Peak)
		for _, r := range report.Readers {
			sum := t.byID[r.ID]
			sum.Rate, sum.Lookups, sum.OverCap, sum.Refused = sum.Rate+r.Rate, sum.Lookups+r.Lookups, sum.OverCap+r.OverCap, sum.Refused+r.Refused
			if t.byID[r.ID] = sum; r.ID == 0 {
				keyless = append(keyless, r.Rate)
			}
		}
	}
	tell := func(id index.ReaderID, limited bool) {
		if rate := t.byID[id].Rate; limited && rate > 0 {
			next.Readers = append(next.Readers, replication.ReaderUse{ID: id, Rate: rate})
		}
	}
	tell(0, readers.KeylessCap > 0)
	next.KeylessPart = evenPart(float64(readers.KeylessCap), keyless)
	for _, key := range readers.Keys {
		tell(key.Hash.ID(), key.Floor > 0 || key.Cap > 0)
	}
	if next.Peak = max(next.Peak, next.Answering); next.Peak > 0 || len(next.Readers) > 0 {
		t.reply = &next
	} else {
		t.reply = nil
	}
}

// evenPart divides a limit by max-min fairness. It returns what the busiest servers get, once those that are asked less have all that they want.
func evenPart(limit float64, rates []uint64) (part float64) {
	slices.Sort(rates)
	for i, rate := range rates {
		if part = limit / float64(len(rates)-i); float64(rate) > part {
			break
		}
		limit -= float64(rate)
	}
	return part
}

// Status describes the readers for the operator.
func (t *Total) Status(readers index.Readers, reports []*replication.Use) control.ReadersStatus {
	t.sum(readers, reports)
	status := control.ReadersStatus{KeysOnly: readers.KeysOnly, Keyless: control.ReaderStatus{Name: index.Keyless, Cap: readers.KeylessCap, ReaderUse: t.byID[0]}}
	if t.reply != nil {
		status.Peak = t.reply.Peak
	}
	for _, key := range readers.Keys {
		status.Keys = append(status.Keys, control.ReaderStatus{Name: key.Name, Floor: key.Floor, Cap: key.Cap, ReaderUse: t.byID[key.Hash.ID()]})
	}
	return status
}
