// Package explain tells a provider in plain words whether its advertisements are indexed, why not, and what to do next.
package explain

import (
	"cmp"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/delay"
)

// An Explanation is the answer to /explain/{id}.
type Explanation struct {
	// State is as in the status of an advertisement. Summary says the same in a few words.
	State   wire.State
	Summary string
	// Reason may quote a publisher.
	Reason string `json:",omitempty"`
	// Cause names what delays the chain, and Delay describes it.
	Cause delay.Cause `json:",omitempty"`
	Delay string      `json:",omitempty"`
	// Estimate says when the chain will have caught up, or why that is not known.
	Estimate string `json:",omitempty"`
	// Next says what the provider should do.
	Next string
	// Lag counts the advertisements that are known and not yet indexed.
	Lag     uint64
	History []delay.Series `json:",omitempty"`
	// Details are for people to read, and may change. They may quote a publisher.
	Details []Detail `json:",omitempty"`
}

// A Detail is one fact with a label.
type Detail struct{ Name, Value string }

// A Chain is what is known of the chain that an explanation depends on.
type Chain struct {
	wire.Publisher
	// Report is nil if the chain's worker gave none.
	Report *delay.Report
	// Stalled says why the index acknowledges nothing, or is empty.
	Stalled string
}

// Peer explains a provider, or else the publisher of a chain.
func Peer(p wire.ProviderStatus, c Chain) Explanation {
	e := Explanation{State: c.State(), Reason: c.Problem().Reason, Lag: c.Outstanding()}
	switch onItsWay := e.State == wire.Queued || e.State == wire.InProgress; {
	case p.ID != "":
		// The provider's own state says nothing of an announce whose head is still being fetched.
		if state := p.State(); state != wire.Acknowledged || !onItsWay {
			e.State = state
		}
		e.Reason, e.Lag = cmp.Or(p.Problem.Reason, c.Barred), max(p.Lag, e.Lag)
	case c.Contact.Position == 0 && c.Barred != "":
		return Explanation{State: wire.Unknown, Summary: "Not allowed", Reason: c.Barred,
			Next: "Ask this index's operator to allow your peer ID. Then announce your newest advertisement."}
	case c.Contact.Position == 0:
		return Explanation{State: wire.Unknown, Summary: "Not announced", Reason: c.NoRoom,
			Next: "Announce your newest advertisement to this page's address. If another peer publishes for you, check that peer's ID."}
	case e.State == wire.Idle && c.Head.Defined():
		e.State = wire.Acknowledged
	}
	e.describe(c, peerWords)
	if p.ID != "" {
		e.add("Contexts", english.Sprintf("%d, of a quota of %d", p.Contexts, p.Quota.Contexts))
		e.add("Hashes", english.Sprintf("%d, of a quota of %d", p.Hashes, p.Quota.Hashes))
		e.add("Last indexed", linkText(p.LastAd))
		e.add("Last indexed at", timeText(p.LastAdTime))
		e.addCount("Postponed", p.Postponed)
	}
	e.addCount("Skipped", c.Skips)
	e.addCount("Rejected", c.Rejections.Count)
	if c.Rejections.Last.Defined() {
		e.add("Last rejected", c.Rejections.Last.String()+": "+c.Rejections.Reason)
	}
	switch shown := p.LastAd.Defined() && !p.Refetching && !p.Held; {
	case e.State == wire.Hidden && c.Barred != "":
		e.Next = causeAdvice[delay.Operator]
	case e.State == wire.Waiting && shown && p.LastAd == c.Head:
		e.Summary = "Indexed so far, but anything newer is stuck"
	case e.State == wire.Acknowledged && p.PassedOver+p.Postponed+c.Skips+c.Rejections.Count > 0:
		e.Summary, e.Next = "Indexed, with exceptions", "The index has caught up, but it rejected or skipped some of the chain. Check an advertisement's CID to see whether that one took effect."
	}
	e.addChain(c)
	return e
}

// Ad explains an advertisement. c may be zero.
func Ad(s wire.AdStatus, c Chain) Explanation {
	e := Explanation{State: s.State, Reason: s.Reason, Lag: s.Lag}
	if !pending(s.State) {
		c.Report = nil // Whatever delays the chain now came after this advertisement.
	}
	e.describe(c, adWords)
	e.add("Since", timeText(s.Since))
	e.add("Provider", s.Provider.String())
	e.addChain(c)
	return e
}

func pending(s wire.State) bool { return s == wire.Queued || s == wire.InProgress || s == wire.Waiting }

func (e *Explanation) describe(c Chain, own map[wire.State]words) {
	w := cmp.Or(own[e.State], commonWords[e.State])
	e.Summary, e.Next = cmp.Or(w.summary, string(e.State)), w.next
	if c.Report != nil {
		e.Cause, e.Delay, e.History = c.Report.Cause, Delay(c.Report), c.Report.History
	}
	if !pending(e.State) {
		return
	}
	if c.Report != nil {
		e.Lag = max(e.Lag, c.Report.Lag)
	}
	e.Next, e.Reason = cmp.Or(causeAdvice[e.Cause], e.Next), cmp.Or(e.Reason, c.Stalled)
	switch {
	case e.State == wire.Waiting:
		e.Estimate = "None, while the chain waits"
	case c.Report == nil:
		e.Estimate = "None, since the worker that reads the chain has not replied"
	case c.Report.Estimate > 0:
		e.Estimate = Estimate(c.Report)
	case e.Cause == "":
		e.Estimate = "Usually a few seconds"
	default:
		e.Estimate = "None yet. The backlog is still being counted, or is not shrinking."
	}
}

func (e *Explanation) addChain(c Chain) {
	if c.Contact.Position == 0 {
		return
	}
	e.add("Publisher", c.ID.String())
	if len(c.Addrs) > 0 {
		e.add("Fetched from", c.Addrs[0])
	}
	if c.Report != nil {
		e.add("Publisher's replies", Replies(c.Report))
	}
	e.add("Head", linkText(c.Head))
	e.add("Waiting at", linkText(c.Blocked))
	e.add("Waiting since", timeText(c.WaitingSince))
}

// add leaves out an empty value.
func (e *Explanation) add(name, value string) {
	if value != "" {
		e.Details = append(e.Details, Detail{name, value})
	}
}

func (e *Explanation) addCount(name string, ads uint64) {
	if ads > 0 {
		e.add(name, counted(ads, "advertisement"))
	}
}

func linkText(link cid.Cid) string {
	if !link.Defined() {
		return ""
	}
	return link.String()
}

func timeText(t time.Time) string {
	if t.IsZero() {
		return ""
	}
	return t.UTC().Format("2006-01-02 15:04:05 UTC")
}
