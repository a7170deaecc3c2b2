package archiving

import (
	"testing"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/archive/archivepb"
	"github.com/hushdex/hushdex/internal/catalog/logstate/logtest"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

func TestAnArchiveThatIsAheadStopsTheCatalogUntilItIsOverruled(t *testing.T) {
	r := newRig(t, 1)
	for _, sinceAttached := range []bool{false, true} {
		if r.publishStep(); r.Vouches() != sinceAttached {
			t.Fatalf("a change was made since the archive was attached: %v, and it vouches: %v", sinceAttached, r.Vouches())
		}
	}
	r.lead("m2", "m3")
	w, err := r.member.location.Archive.OfCatalog(uint64(logtest.Cluster), r.Sealing.Secret).Resume(t.Context(), r.member.Attachment.Attachment)
	for err == nil && w.Tail().Through() < uint64(r.Committed)+10 {
		err = w.Append(t.Context(), []*archive.Entry{{Change: &archivepb.Change{Epoch: 1}}})
	}
	if err != nil || r.Heard() {
		t.Fatalf("the archive was heard before it was read: %v, error %v", r.Heard(), err)
	}
	r.until("logged", func() bool { return r.member.Superseded() })

	r.lead("m2", "m3")
	if !r.Superseded() || r.Vouches() || r.Attach() == nil {
		t.Fatalf("the next leader has %+v", r.Status())
	}
	if err := r.Detach(); err != nil {
		t.Fatal(err)
	}
	r.until("marked as detached", func() bool { return r.member.Detached && !r.Status().Unmarked })
	if r.Superseded() {
		t.Fatal(r.DescribeSuperseded())
	}
}

func TestADetachOfAnEarlierReleaseOverrulesTheArchive(t *testing.T) {
	const detachedOnly = "\x20\x01"
	if !readAttachment(codec.NewReader([]byte(detachedOnly))).Overruled {
		t.Error("the catalog could be fenced again")
	}
	for _, a := range []Attachment{{}, {Detached: true}, {Detached: true, Overruled: true}} {
		if got := readAttachment(codec.NewReader(a.append(nil))); got != a {
			t.Errorf("%+v is read as %+v", a, got)
		}
	}
}
