package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/records"
	"github.com/hushdex/hushdex/internal/stream"
)

var errCopyIncomplete = fmt.Errorf("%w: the copy of the records is being downloaded, or does not fit in --records-mib or Options.RecordsBytes: "+
	"if this lasts, raise that or leave it out", ErrUnavailable)

// viaRelay runs a lookup from start to end.
func (l *call) viaRelay() {
	c := l.client
	ctx, cancel := c.withDeadline(l.begun)
	defer cancel()
	select {
	case c.relays.turns <- struct{}{}:
	case <-ctx.Done():
		l.Fail(fmt.Errorf("%w: %d lookups are waiting for the relay", ErrClientBusy, maxRelayed))
		return
	}
	protocol, kept := lookup.Protocol1, c.relays.recentOfEach()
	if c.records != nil { // whatever it holds, or the index could single a reader out by stalling or padding its updates
		protocol = lookup.Protocol5
	}
	var found relayedAnswer
	held := &claim{client: c}
	defer held.end()
	take := func(r *relay, response ohttp.Response) (err error) {
		if response.ContentType != lookup.ContentType {
			return statusError("the index behind "+r.url, response.Status)
		}
		if bytes.HasPrefix(response.Body, []byte{byte(lookup.Protocol5)}) { // with which no frame's length begins
			found, err = namedBucket(response.Body)
		} else {
			found, err = wholeBucket(response.Body)
		}
		found.via, found.from, found.signer = r, response.From, response.Signer
		return err
	}
	err := c.relays.withPin(ctx, func(pin ohttp.Pin) error {
		body := lookup.AppendEncapsulatedRequest(nil, protocol, l.query(c.prefixBitsFor(pinnedKeys(pin))))
		t := tries{
			relays: c.relays, key: pin.Key, request: ohttp.Request{Method: http.MethodPost, Path: lookup.LookupPath, Body: body},
			last: l.begun.Add(c.options.Timeout), end: l.begun.Add(c.maxTimeout), take: take, claim: held,
		}
		return t.run(ctx)
	})
	if <-c.relays.turns; err == nil {
		err = asLookupError(found.via.admit(ctx, found.from))
	}
	if err == nil && !found.span.IsZero() {
		found.held, err = found.via.versionFor(ctx, &found, kept)
	}
	if err == nil && (found.large() || held.isLarge()) {
		if err = c.awaitOpener(l.deadline()); err == nil {
			defer func() { <-c.largeOpeners }()
		}
	}
	if err != nil {
		l.Fail(err)
		return
	}
	l.finish(l.openRelayed(found))
}

// A relayedAnswer is one of status OK. Its span is zero unless it may name records.
type relayedAnswer struct {
	candidates
	span   lookup.Span
	signer string
	via    *relay
	from   lookup.Identity
}

// openRelayed comes after the last try, so a copy that cannot complete the answer changes nothing that is sent.
func (l *call) openRelayed(a relayedAnswer) ([]Record, error) {
	entries, err := a.of(l.key, new([]lookup.Entry))
	if (l.probe || errors.Is(err, records.ErrMissing)) && a.held != nil && !a.held.Complete() {
		return nil, errCopyIncomplete
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBadAnswer, err)
	}
	return l.client.opener.open(a.format, l.hash, l.key, entries, l.deadline())
}

// wholeBucket returns the answer in a response of protocol 1.
func wholeBucket(body []byte) (relayedAnswer, error) {
	var frame bytes.Buffer
	frame.Grow(len(body) + bytes.MinRead) // or it would double its way there
	var p lookup.Parser
	for frames := bytes.NewReader(body); lookup.ReadFrame(frames, &frame) == nil; {
		p.Reset(frame.Bytes())
		if a, found := p.Next(); found || p.Err() != nil {
			return relayedAnswer{candidates: candidates{format: p.Format, entries: a.Entries}}, answerError(p.Err(), a.ID, a.Status, p.Format)
		}
	}
	return relayedAnswer{}, errUnanswered
}

// namedBucket returns the answer in a response of protocol 5.
func namedBucket(body []byte) (relayedAnswer, error) {
	span, frame, err := lookup.CutSpan(body)
	var p lookup.Replies
	p.Reset(frame)
	a, found := p.Next()
	if err == nil && p.Err() == nil && !found {
		return relayedAnswer{}, errUnanswered
	}
	if err := answerError(errors.Join(err, p.Err()), a.ID, a.Status, p.Format); err != nil {
		return relayedAnswer{}, err
	}
	return relayedAnswer{candidates: candidates{format: p.Format, bucket: a.Bucket}, span: span}, nil
}

// answerError returns nil for a sound answer to a request of one query.
func answerError(malformed error, id int, status lookup.Status, format index.Format) error {
	_, unknownFormat := index.ParseFormat(string(format))
	switch {
	case malformed != nil:
		return fmt.Errorf("%w: %w", ErrBadAnswer, malformed)
	case id != 0:
		return fmt.Errorf("%w: %w", ErrBadAnswer, stream.ErrUnasked)
	case status == lookup.Overloaded:
		return ErrOverloaded
	case status == lookup.Unavailable:
		return fmt.Errorf("%w: no replica can answer now", ErrUnavailable)
	case status == lookup.TooLarge:
		return errTooLargeToRelay
	case unknownFormat != nil:
		return fmt.Errorf("%w: %w", ErrBadAnswer, unknownFormat)
	}
	return nil
}

// fetchRecords is a records.Fetch. Its requests have the copy's mark, and so show the index which updates are one reader's. They share nothing with a lookup.
func (rs *relays) fetchRecords(ctx context.Context, request []byte) (update []byte, _ error) {
	end := time.Now().Add(recordsTimeout)
	ctx, arrived, cancel := withRecordsDeadline(ctx, recordsSilence)
	defer cancel()
	var via *relay
	var from lookup.Identity
	take := func(r *relay, response ohttp.Response) error {
		if update, via, from = response.Body, r, response.From; response.ContentType != records.ContentType {
			return statusError("the index behind "+r.url, response.Status)
		}
		return nil
	}
	err := rs.withPin(ctx, func(pin ohttp.Pin) error {
		t := tries{relays: rs, key: pin.Key, request: ohttp.Request{Method: http.MethodPost, Path: records.Path, Body: request}, last: end, end: end, take: take, arrived: arrived}
		return t.run(ctx)
	})
	// Another index's copy would fail the lookups through every relay. A reader without the name stops then anyway,
	// and must not refuse updates for that: the index would see whose they are.
	if err == nil && rs.client.tally.Expects() {
		err = via.admit(ctx, from)
	}
	return update, err
}
