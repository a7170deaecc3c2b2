package explain

import (
	"strings"
	"testing"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/delay"
)

func TestAPeerIsCalledIndexedOnlyIfItIs(t *testing.T) {
	head := cid.MustParse("baguqeerasn6e2fqdupmhwiv2sfepbsuxonrfuj4vkm4sm42eeuwy6dwya3pa")
	stuck := func(p *wire.ProviderStatus, c *Chain) {
		c.Waiting, c.Report.Cause = "no head", delay.PublisherErrors
		p.Problem = c.Problem()
	}
	for name, test := range map[string]struct {
		change        func(*wire.ProviderStatus, *Chain)
		summary, next string
	}{
		"caught up":       {func(*wire.ProviderStatus, *Chain) {}, "Indexed", "Nothing"},
		"just announced":  {func(_ *wire.ProviderStatus, c *Chain) { c.Contact.Position++ }, "Not indexed yet", "Nothing"},
		"partly rejected": {func(p *wire.ProviderStatus, _ *Chain) { p.PassedOver = 1 }, "Indexed, with exceptions", "Check an advertisement"},
		"gone quiet":      {stuck, "Indexed so far, but anything newer is stuck", "Check that your publisher"},
		"lost in a restore": {
			func(p *wire.ProviderStatus, c *Chain) { stuck(p, c); p.Refetching = true }, "Stuck", "Check that your publisher",
		},
		"denied": {func(p *wire.ProviderStatus, c *Chain) { p.Hidden, c.Barred = true, "denied" }, "Left out of answers", "Send this page's link"},
		"not allowed": {func(p *wire.ProviderStatus, c *Chain) {
			*p, c.Contact.Position, c.Barred = wire.ProviderStatus{}, 0, "unlisted"
		}, "Not allowed", "allow your peer ID"},
	} {
		p, c := wire.ProviderStatus{ID: "p", LastAd: head}, Chain{Report: &delay.Report{}}
		c.Contact.Position, c.Served, c.Head = 1, 1, head
		test.change(&p, &c)
		if e := Peer(p, c); e.Summary != test.summary || !strings.Contains(e.Next, test.next) {
			t.Errorf("%s: %+v", name, e)
		}
	}
}

func TestALaterDelayIsNotBlamedForAnIndexedAdvertisement(t *testing.T) {
	c := Chain{Report: &delay.Report{Cause: delay.Quota}}
	for state, want := range map[wire.State]delay.Cause{wire.Acknowledged: "", wire.Waiting: delay.Quota} {
		if e := Ad(wire.AdStatus{State: state}, c); e.Cause != want {
			t.Errorf("%s: %+v", state, e)
		}
	}
}
