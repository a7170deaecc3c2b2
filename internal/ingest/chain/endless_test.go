package chain

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/chain/backlog"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

func TestAWalkThatDoesNotEndLeavesFewRowsInTheCatalog(t *testing.T) {
	w, rules := newWorld(t), wire.NewestRules()
	rules.QueuedMarks = 100
	w.Adopt(rules)
	p := w.publisher("p")
	for round := range 2 {
		var ads []cid.Cid
		for i := range 6 * backlog.SegmentAds {
			ads = append(ads, p.add(fmt.Sprint(round, i), "m", i))
		}
		p.failing[ads[0]] = fetch.ErrUnreachable
		_ = p.try()
		marked := 0
		for _, ad := range ads {
			if w.status(ad).State != wire.Unknown {
				marked++
			}
		}
		if marked < 100 || marked > 100+backlog.SegmentAds {
			t.Errorf("%d of %d advertisements have a row", marked, len(ads))
		}
		clear(p.failing)
		p.sync()
		p.wantState(wire.Acknowledged, ads...)
	}
}

func TestTheQuotaOfAdvertisementsCountsThoseThatTheCatalogKeeps(t *testing.T) {
	w, rules := newWorld(t), wire.NewestRules()
	rules.Quota.Ads, rules.RecentAds = 1500, 10
	w.Adopt(rules)
	p := w.publisher("p")
	for range 10 {
		for i := range 100 {
			p.add(fmt.Sprint(i), "m", i)
			p.remove(fmt.Sprint(i))
		}
		p.sync()
		w.sweep()
	}
	for i := range 1500 {
		p.add(fmt.Sprint(i), "m", i)
	}
	if err := p.try(); err == nil || !strings.Contains(err.Error(), "quota of 1500 advertisements") {
		t.Errorf("with 1,500 live contexts more: %v", err)
	}
}
