package agreement

import (
	"strings"
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/logstate/logtest"
)

func TestAPositionIsAgreedOnceAMajorityHasTheSameDigest(t *testing.T) {
	log := logtest.New(1)
	tracker := NewTracker(log.Leader, "m1")
	log.AppendStep()
	own := log.Checkpoints.Newest()
	tracker.NoteReport("m2", logstate.Checkpoint{At: own.At, Digest: own.Digest + 2})
	if agreed := tracker.Compare(log.Members()); agreed != log.Published || !strings.Contains(tracker.Mismatch(), "member m2") {
		t.Fatalf("%d is agreed, and the mismatch is %q", agreed, tracker.Mismatch())
	}
	tracker.NoteReport("m3", own)
	log.Clock += memberTimeout
	if agreed := tracker.Compare(log.Members()); agreed != own.At || tracker.Mismatch() != "" {
		t.Fatalf("%d is agreed, and the mismatch is %q", agreed, tracker.Mismatch())
	}
}

func TestALeaderThatMostMembersDifferFromNamesItself(t *testing.T) {
	log := logtest.New(1)
	tracker := NewTracker(log.Leader, "m1")
	other := logstate.Checkpoint{At: log.AppendStep(), Digest: 1001}
	tracker.NoteReport("m2", other)
	tracker.NoteReport("m3", other)
	if tracker.Compare(log.Members()); !strings.Contains(tracker.Mismatch(), "member m1") {
		t.Fatalf("the mismatch is %q", tracker.Mismatch())
	}
}
