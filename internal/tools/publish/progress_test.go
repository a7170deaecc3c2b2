package publish

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/publisher"
)

func TestProgressOnATerminal(t *testing.T) {
	var shown strings.Builder
	chunk := newBlock(cid.Raw, nil).id
	p := NewProgress(&shown, []cid.Cid{chunk})
	p.columns = 80
	p.sent(chunk)
	p.sent(chunk)
	p.Report(publisher.Status{State: "in-progress"})
	if want := "\r[============            ]  50% in-progress\x1b[K"; shown.String() != want {
		t.Errorf("showed %q", &shown)
	}
}

func TestProgressElsewhereIsALineForEachChange(t *testing.T) {
	var shown strings.Builder
	p := NewProgress(&shown, nil)
	for _, status := range []publisher.Status{{State: "queued"}, {State: "queued"}, {State: "rejected", Reason: "\x1b[2J"}, {Indexed: true}} {
		p.Report(status)
	}
	if want := "queued\nrejected: \\x1b[2J\nacknowledged\n"; shown.String() != want {
		t.Errorf("showed %q", &shown)
	}
}

func TestProgressShowsAnObstacleOnlyOnceItLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shown strings.Builder
		p := NewProgress(&shown, nil)
		unknown, stale, quota := publisher.Status{State: "unknown", Reason: "no announce"}, publisher.Status{State: "waiting", Reason: "refused"}, publisher.Status{State: "waiting", Reason: "quota"}
		for _, status := range []publisher.Status{stale, {Indexed: true}, unknown, {State: "queued"}, quota, quota, quota} {
			p.Report(status)
			time.Sleep(600 * time.Millisecond)
		}
		if want := "waiting\nacknowledged\nwaiting\nqueued\nwaiting\nwaiting: quota\n"; shown.String() != want {
			t.Errorf("showed %q", &shown)
		}
	})
}
