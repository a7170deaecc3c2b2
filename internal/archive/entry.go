package archive

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/hushdex/hushdex/internal/archive/archivepb"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// An Entry is one of the catalog's log.
type Entry = archivepb.Entry

// A Change is what a step or a shard map does to the nodes, which may be nothing. Nodes read these in place of the log's entries.
type Change struct {
	index.Change
	Epoch replication.Epoch
	// Digest is that of the outcomes through this one.
	Digest replication.Digest
	// segment is the number of the one that it was read from.
	segment uint64
}

// Message returns c for Entry.Change.
func (c Change) Message() *archivepb.Change {
	m := &archivepb.Change{Epoch: uint64(c.Epoch), Digest: uint64(c.Digest)}
	if c.Empty() {
		return m
	}
	c.Runs = slices.Clone(c.Runs)
	for i := range c.Runs {
		m.Runs, c.Runs[i].Data = append(m.Runs, c.Runs[i].Data), nil
	}
	m.Outcome = c.Append(nil)
	return m
}

// Changes returns those of the segment's entries.
func (s Segment) Changes() (changes []Change, _ error) {
	for i, e := range s.Entries {
		m := e.Change
		if m == nil {
			continue
		}
		at := index.Position(s.After) + 1 + index.Position(i)
		c, r := Change{index.Change{Position: at}, replication.Epoch(m.Epoch), replication.Digest(m.Digest), s.Number}, codec.NewReader(m.Outcome)
		if len(m.Outcome) > 0 {
			c.Change = index.ReadChange(r)
		}
		if r.Close() != nil || c.Position != at || len(c.Runs) != len(m.Runs) {
			return nil, damage(s.Name(), "has a malformed change at position %d", at)
		}
		for k, data := range m.Runs {
			c.Runs[k].Data = data
		}
		changes = append(changes, c)
	}
	return changes, nil
}

// segmentBody divides a segment into what nodes may see, and the entries' data.
func segmentBody(s *archivepb.Segment) (b body, err error) {
	entries, secret := s.Entries, new(archivepb.Segment)
	defer func() { s.Entries = entries }()
	s.Entries = nil
	for _, e := range entries {
		s.Entries, secret.Entries = append(s.Entries, withoutData(e)), append(secret.Entries, withoutRuns(e))
	}
	if b.sealed, err = proto.Marshal(s); err == nil {
		b.secret, err = proto.Marshal(secret)
	}
	return b, err
}

// EncodedSize returns how many bytes an entry adds to a segment.
func EncodedSize(e *Entry) int {
	return proto.Size(&archivepb.Segment{Entries: []*Entry{withoutData(e), withoutRuns(e)}})
}

func withoutData(e *Entry) *Entry { return &Entry{Term: e.Term, Change: e.Change, Founds: e.Founds} }

// withoutRuns returns an entry's data, less the bytes that its change has too. They are nearly all of a large step.
func withoutRuns(e *Entry) *Entry {
	cut, rest := new(Entry), e.Data
	for _, run := range e.Change.GetRuns() {
		before, after, found := bytes.Cut(rest, run)
		if !found {
			break
		}
		cut.Data, rest = append(cut.Data, before...), after
		cut.RunsAt = append(cut.RunsAt, uint32(len(cut.Data)))
	}
	cut.Data = append(cut.Data, rest...)
	return cut
}

// fillEntries gives a segment's entries their data, if the secret section is open.
func (o object) fillEntries(entries []*Entry) error {
	var secret archivepb.Segment
	if err := o.unmarshal(o.secret, &secret); err != nil || len(o.secret) == 0 {
		return err
	}
	if len(secret.Entries) != len(entries) {
		return damage(o.name, "is malformed")
	}
	for i, cut := range secret.Entries {
		e, runs, from := entries[i], entries[i].Change.GetRuns(), uint32(0)
		for k, at := range cut.RunsAt {
			if k >= len(runs) || at < from || int(at) > len(cut.Data) {
				return damage(o.name, "is malformed")
			}
			e.Data, from = append(append(e.Data, cut.Data[from:at]...), runs[k]...), at
		}
		e.Data = append(e.Data, cut.Data[from:]...)
	}
	return nil
}
