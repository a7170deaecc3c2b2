package check

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/synth"
)

const historyVersion = 1

// A history is gzipped lines of JSON: a header, then events. A lookup's start is
// written before it is sent and its end after it is answered, so the order of the
// lines is an order of causes. The times are only for people.
type header struct {
	Version  int          `json:"version"`
	Workload synth.Config `json:"workload"`
}

type event struct {
	Millis int64 `json:"ms"`
	// Type is "released" or "acknowledged", with Provider and Seq; "asked", with Lookup,
	// Reader and Hash; "answered", with Lookup and Answer; "failed", with Lookup and
	// Text; or "note", with Text.
	Type     string       `json:"type"`
	Provider int          `json:"provider,omitempty"`
	Seq      int          `json:"seq,omitempty"`
	Lookup   uint64       `json:"lookup,omitempty"`
	Reader   string       `json:"reader,omitempty"`
	Hash     synth.Hash   `json:"hash,omitempty"`
	Answer   storedAnswer `json:"answer,omitzero"`
	Text     string       `json:"text,omitempty"`
}

type storedAnswer struct {
	Answer
	// Capped is how releases up to 202b94c wrote Record.More, for all providers together.
	Capped bool `json:"capped,omitempty"`
}

// A History records what clients sent and got, for Replay. It is a synth.Witness,
// and safe for concurrent use.
type History struct {
	began   time.Time
	lookups atomic.Uint64
	// Callers encode their own lines, and one goroutine compresses them. A nil line is the last.
	lines  chan []byte
	closed chan struct{}
	err    error // set before closed is
}

// maxUnwritten is how many lines may wait before callers do: a second's worth at 30,000 lookups.
const maxUnwritten = 1 << 16

// NewHistory starts the history of a workload on w. It must be closed.
func NewHistory(w io.Writer, c synth.Config) *History {
	h := &History{began: time.Now(), lines: make(chan []byte, maxUnwritten), closed: make(chan struct{})}
	go func() {
		defer close(h.closed)
		file := bufio.NewWriterSize(w, 1<<16)
		zip, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // the level is valid
		h.err = json.NewEncoder(zip).Encode(header{historyVersion, c})
		for line := <-h.lines; line != nil; line = <-h.lines {
			_, _ = zip.Write(line) // Close returns the first error
		}
		h.err = cmp.Or(h.err, zip.Close(), file.Flush())
	}()
	return h
}

func (h *History) write(e event) {
	e.Millis = time.Since(h.began).Milliseconds()
	line, _ := json.Marshal(e) // nothing in an event can fail to encode
	h.send(append(line, '\n'))
}

func (h *History) send(line []byte) {
	select {
	case h.lines <- line:
	case <-h.closed:
	}
}

// Released implements synth.Witness.
func (h *History) Released(ad *synth.Ad) {
	h.write(event{Type: "released", Provider: ad.Provider.Number, Seq: ad.Seq})
}

// Acknowledged implements synth.Witness.
func (h *History) Acknowledged(ad *synth.Ad) {
	h.write(event{Type: "acknowledged", Provider: ad.Provider.Number, Seq: ad.Seq})
}

// Note records something for people to read, such as a fault.
func (h *History) Note(text string) { h.write(event{Type: "note", Text: text}) }

// Asked records a lookup that is about to be sent, and returns what records its end.
func (h *History) Asked(reader string, hash synth.Hash) func(Answer, error) {
	lookup := h.lookups.Add(1)
	h.write(event{Type: "asked", Lookup: lookup, Reader: reader, Hash: hash})
	return func(answer Answer, err error) {
		if err != nil {
			h.write(event{Type: "failed", Lookup: lookup, Text: err.Error()})
		} else {
			h.write(event{Type: "answered", Lookup: lookup, Answer: storedAnswer{Answer: answer}})
		}
	}
}

// Close ends the history, and returns the first error in writing it.
func (h *History) Close() error {
	h.send(nil)
	<-h.closed
	return h.err
}

// A Review is the outcome of checking a history.
type Review struct {
	Answered uint64 `json:"answered"`
	Failed   uint64 `json:"failed"`
	Faults   Tally  `json:"faults"`
	// First describes the first wrong answer.
	First string `json:"first,omitempty"`
}

// Replay checks every answer in a history again, from nothing but that history.
func Replay(r io.Reader) (review Review, err error) {
	unzipped, err := gzip.NewReader(r)
	if err != nil {
		return review, fmt.Errorf("read the history: %w", err)
	}
	lines := json.NewDecoder(unzipped)
	var h header
	if err := lines.Decode(&h); err != nil || h.Version != historyVersion {
		return review, fmt.Errorf("not a history of version %d", historyVersion)
	}
	progress := synth.NewProgress(synth.New(h.Workload))
	p := replay{checker: New(progress, Options{}), open: map[uint64]asked{}}
	for line := 2; ; line++ {
		var e event
		if err = lines.Decode(&e); errors.Is(err, io.EOF) {
			p.Faults = p.checker.Tally()
			return p.Review, nil
		} else if err == nil {
			err = p.take(e)
		}
		if err != nil {
			return review, fmt.Errorf("line %d of the history: %w", line, err)
		}
	}
}

type replay struct {
	Review
	checker *Checker
	open    map[uint64]asked
}

type asked struct {
	event
	began synth.Moment
}

func (p *replay) take(e event) error {
	switch progress := p.checker.progress; e.Type {
	case "released", "acknowledged":
		providers := progress.World().Providers
		if uint(e.Provider) >= uint(len(providers)) || uint(e.Seq) >= uint(len(providers[e.Provider].Chain)) {
			return errors.New("the workload has no such advertisement")
		}
		if ad := providers[e.Provider].Chain[e.Seq]; e.Type == "released" {
			progress.RaiseCeiling(ad.Provider, ad.Done())
		} else {
			progress.RaiseFloor(ad.Provider, ad.Done())
		}
	case "asked":
		p.open[e.Lookup] = asked{e, p.checker.Begin()}
	case "answered":
		question, found := p.open[e.Lookup]
		if !found {
			return errors.New("an answer to no lookup")
		}
		delete(p.open, e.Lookup)
		p.Answered++
		for i := range e.Answer.Records {
			e.Answer.Records[i].More = e.Answer.Records[i].More || e.Answer.Capped
		}
		if err := p.checker.Check(question.began, question.Hash, e.Answer.Answer); err != nil && p.First == "" {
			p.First = fmt.Sprintf("lookup %d by %s, from %d to %d ms: %v", e.Lookup, question.Reader, question.Millis, e.Millis, err)
		}
	case "failed":
		delete(p.open, e.Lookup)
		p.Failed++
	case "note":
	default:
		return fmt.Errorf("unknown type %q", e.Type)
	}
	return nil
}
