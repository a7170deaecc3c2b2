package explain

import (
	"fmt"
	"time"

	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/delay"
)

// english writes numbers with commas.
var english = message.NewPrinter(language.English)

// words are the Summary and the Next of one state.
type words struct{ summary, next string }

var commonWords = map[wire.State]words{
	wire.Queued:     {"Not indexed yet", "Nothing. The index knows of the change, and will fetch it."},
	wire.InProgress: {"Being indexed", "Nothing, but keep your publisher running until this is done."},
	wire.Waiting:    {"Stuck", "Fix what the reason names, and announce again. If only the operator can fix it, send them this page's link."},
	wire.Hidden:     {"Left out of answers", "Make sure that your publisher is running, and announce again. If you are still left out, ask this index's operator."},
}

var peerWords = map[wire.State]words{
	wire.Acknowledged: {"Indexed", "Nothing. Lookups show every advertisement that the index knows of. If you have a newer one, announce it."},
	wire.Idle:         {"Nothing to index", "The publisher's chain is empty. Publish an advertisement, and announce it."},
	wire.Rejected:     {"The newest advertisement was rejected", "Publish a corrected advertisement. If the reason is a missing permission, ask the operator for it instead."},
	wire.Unfollowed:   {"The newest head is not followed", "Check that your publisher serves the head that you announced, and that no cache keeps an old one."},
}

var adWords = map[wire.State]words{
	wire.Acknowledged: {"Indexed", "Nothing. Lookups have shown this advertisement's effect, though later ones may have changed it."},
	wire.Unknown:      {"Not known to this index", "Announce the advertisement, or check your peer ID to see how far your chain has been read. If this CID is content, look it up below."},
	wire.Rejected:     {"Rejected", "Publish a corrected advertisement. If the reason is a missing permission, ask the operator for it instead."},
	wire.Skipped:      {"Skipped", "Serve its entries again, or advertise the content anew."},
	wire.Superseded:   {"Superseded", "Nothing, unless you still hold the content: a later advertisement removed its context, so advertise it anew."},
}

var causeAdvice = map[delay.Cause]string{
	delay.PublisherLatency: "Make your publisher reply sooner, or let it send many advertisements in one reply (\"Batches\" in Hushdex's manual). Announcing every advertisement also lets the index fetch them in parallel.",
	delay.PublisherErrors:  "Check that your publisher is running, can be reached from the internet, and serves every block. The index keeps trying, and an announce makes it try at once.",
	delay.Quota:            "Ask this index's operator to raise your quota, or remove the context that does not fit.",
	delay.Operator:         "Send this page's link to the index's operator, since the chain waits for their decision.",
	delay.Index:            "Nothing, but keep your publisher running. If this lasts, tell the index's operator.",
}

// Delay describes a report's cause, or returns "" if it has none.
func Delay(r *delay.Report) string {
	switch r.Cause {
	case delay.PublisherLatency:
		return fmt.Sprintf("The publisher is what takes the time. Its replies take %s to start.", replyTime(r))
	case delay.PublisherErrors:
		return "The publisher cannot be reached, or does not serve what the index asks for."
	case delay.Quota:
		return "The next advertisement would pass a quota or another limit."
	case delay.Operator:
		return "The chain waits for a permission, or for another decision of the operator."
	case delay.Index:
		return "The index itself is slow or busy."
	}
	return ""
}

// Replies describes how the publisher has lately replied, or returns "" if it has not.
func Replies(r *delay.Report) string {
	switch {
	case r.ReplyTime == 0:
		return ""
	case r.Failures >= 0.005:
		return fmt.Sprintf("%s, and %.0f%% of requests fail", replyTime(r), 100*r.Failures)
	}
	return replyTime(r)
}

func replyTime(r *delay.Report) string {
	if r.ReplyTime >= time.Second {
		return fmt.Sprintf("%.1f s", r.ReplyTime.Seconds())
	}
	return fmt.Sprintf("%d ms", max(r.ReplyTime.Milliseconds(), 1))
}

// Estimate says when the chain should have caught up, or returns "" if the report does not tell.
func Estimate(r *delay.Report) string {
	if r.Estimate <= 0 {
		return ""
	}
	unit, name := time.Second, "second"
	switch {
	case r.Estimate >= 48*time.Hour:
		unit, name = 24*time.Hour, "day"
	case r.Estimate >= 2*time.Hour:
		unit, name = time.Hour, "hour"
	case r.Estimate >= 2*time.Minute:
		unit, name = time.Minute, "minute"
	}
	return "About " + counted(uint64(max(r.Estimate.Round(unit)/unit, 1)), name) + ", at the recent rate"
}

func counted(n uint64, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return english.Sprintf("%d %ss", n, noun)
}
