package admin

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/proto/control"
)

// A recovering catalog has its copy of the table from one time on, and that of the entries from another.
type recovering struct{ table, entries time.Time }

func (r recovering) Status(done func(control.Status, error)) {
	var s control.Status
	if time.Now().After(r.table) {
		s.Archive.TableCopied = r.table
	}
	if time.Now().After(r.entries) {
		s.Archive.IndexCopied = r.entries
	}
	done(s, nil)
}

func (r recovering) VerifyArchive(_ uint64, done func(control.Verification, error)) {
	v := control.Verification{Done: true}
	if time.Now().Before(r.table) || time.Now().Before(r.entries) {
		v.Problem = "there is no archive at this URL"
	}
	done(v, nil)
}

// SnapshotArchive begins a copy, and then has no leader until that is made.
func (r recovering) SnapshotArchive(from uint64, done func(control.Snapshot, error)) {
	switch {
	case from == 0:
		done(control.Snapshot{From: uint64(time.Now().UnixNano())}, nil)
	case time.Now().Before(r.entries):
		done(control.Snapshot{}, control.ErrUnavailable)
	default:
		done(control.Snapshot{From: from, Done: true}, nil)
	}
}

func TestAnAttachOutlastsTheErrorsFromBeforeARepair(t *testing.T) {
	for _, after := range [][2]time.Duration{{time.Second, 3 * time.Second}, {3 * time.Second, time.Second}, {time.Second, time.Hour}} {
		synctest.Test(t, func(t *testing.T) {
			result, err := VerifyAttached(t.Context(), recovering{time.Now().Add(after[0]), time.Now().Add(after[1])}, 5*time.Second)
			if err != nil || (result.Problem != "") != (after[1] == time.Hour) {
				t.Errorf("with copies after %v: %+v, %v", after, result, err)
			}
		})
	}
}

// An electing catalog has no leader between its two copies.
type electing struct{ recovering }

func (e electing) VerifyArchive(id uint64, done func(control.Verification, error)) {
	switch {
	case time.Now().Before(e.table):
		done(control.Verification{}, nil)
	case time.Now().Before(e.entries):
		done(control.Verification{}, control.ErrUnavailable)
	default:
		e.recovering.VerifyArchive(id, done)
	}
}

func TestAnAttachOutlastsAnElectionLateInItsCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		election := time.Now().Add(time.Minute)
		if result, err := VerifyAttached(t.Context(), electing{recovering{election, election.Add(3 * time.Second)}}, 5*time.Second); err != nil || result.Problem != "" {
			t.Errorf("%+v, %v", result, err)
		}
	})
}

func TestASnapshotOutlastsAnElection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		s, err := SnapshotArchive(t.Context(), recovering{entries: began.Add(3 * time.Second)}, func(control.Snapshot) error { return nil })
		if err != nil || !s.Done || s.From != uint64(began.UnixNano()) {
			t.Errorf("%+v, %v", s, err)
		}
	})
}
