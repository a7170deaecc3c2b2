package rows

import (
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
)

// A Pass goes through some spaces in bounded steps. It is due once enough has changed since the last, so its cost for each change is constant.
type Pass struct {
	// Changed counts the changes since the last pass began, and Kept the rows that it looked at and left.
	Changed, Kept uint64
	// DueAt is when Changed became large enough, or 0.
	DueAt index.Position
	// While the pass runs, it goes on at key From of the space that Stage counts from 1.
	Stage uint8
	From  string
}

func (p *Pass) Code(c *coding.Coder) {
	coding.Number(c, &p.Changed)
	coding.Number(c, &p.Kept)
	coding.Number(c, &p.DueAt)
	coding.Number(c, &p.Stage)
	coding.Text(c, &p.From)
}

// Due reports whether the pass has work, given a position that has long been acknowledged.
func (p *Pass) Due(settled index.Position) bool {
	return p.Stage > 0 || p.DueAt != 0 && p.DueAt <= settled
}

// note counts n changes, of which more than enough make the pass due.
func (p *Pass) note(at index.Position, n, enough uint64) {
	if p.Changed += n; p.DueAt == 0 && p.Changed > enough {
		p.DueAt = at
	}
}

// A Section is one space of a pass. Visit gets the rest of each row's key, its value, and what the step may still do.
type Section struct {
	Space byte
	Visit func(x *Tx, rest string, value []byte, left *Allowance) Visited
}

// Visited is what a pass has done with a row.
type Visited uint8

// The results of a visit.
const (
	Stays Visited = iota
	// Dropped means that the step deletes the row.
	Dropped
	// Unfinished means that the next step must visit it again.
	Unfinished
	// PeerWaits means that it stays, and so do all later rows whose keys start with the same peer.
	PeerWaits
)

// EachRow returns the Visit that does one thing with each row, which may be to delete it.
func EachRow(visit func(x *Tx, rest string, value []byte) (dropped bool)) func(*Tx, string, []byte, *Allowance) Visited {
	return func(x *Tx, rest string, value []byte, _ *Allowance) Visited {
		if visit(x, rest, value) {
			return Dropped
		}
		return Stays
	}
}

// Continue takes a pass up to so many rows further. It stays within one space that has any, since a step does not see its own writes.
func (x *Tx) Continue(p *Pass, stages []Section, most uint64) {
	if p.Stage == 0 {
		*p = Pass{Stage: 1}
	}
	w := walk{x: x, pass: p, left: Allowance{rows: int(most), bytes: 1}}
	for p.Stage > 0 && !w.begun && w.through(stages[p.Stage-1]) {
		p.Stage, p.From = (p.Stage+1)%uint8(len(stages)+1), ""
	}
}

// Preview visits the rows of one section that the next step of a pass would, and changes nothing.
func (s *State) Preview(p Pass, stages []Section, most uint64, section Section) {
	stages = slices.Clone(stages)
	for i := range stages {
		if stages[i].Visit = section.Visit; stages[i].Space != section.Space {
			stages[i].Visit = func(*Tx, string, []byte, *Allowance) Visited { return Unfinished }
		}
	}
	(&Tx{State: s, writes: new(writes)}).Continue(&p, stages, most)
}

// A walk is one step of a pass.
type walk struct {
	x     *Tx
	pass  *Pass
	left  Allowance
	begun bool
}

// through reports whether the step has come to the end of a stage.
func (w *walk) through(stage Section) (finished bool) {
	x, p := w.x, w.pass
	for last := PeerWaits; last == PeerWaits; {
		var gone run
		last, finished = Stays, true
		x.ScanFrom(Key(stage.Space), p.From, func(rest string, value []byte) bool {
			p.From, last = rest, Unfinished
			if limit := x.Rules().SweepBytes; !w.begun || w.left.rows > 0 && (limit == 0 || x.BytesRead() < limit) {
				w.begun, last = true, stage.Visit(x, rest, value, &w.left)
				w.left.rows--
			}
			switch last {
			case Dropped:
				gone.add(rest)
				return true
			case Stays:
				p.Kept++
			case Unfinished:
				finished = false
			case PeerWaits:
				id, _ := CutPeer(rest)
				p.From = string(table.PrefixEnd([]byte(id)))
			}
			gone.end(x, Key(stage.Space))
			return last == Stays
		})
		gone.end(x, Key(stage.Space))
	}
	return finished
}

// Drain visits and deletes the rows with a prefix, as far as an allowance goes but at least one. After the last it deletes the row at k, if that is not nil.
func (x *Tx) Drain(k, prefix []byte, left *Allowance, visit func(rest string, value []byte)) Visited {
	var gone run
	result := Dropped
	x.ScanFrom(prefix, "", func(rest string, value []byte) bool {
		if gone.rows > 0 && !left.TakeRow() {
			result = Unfinished
			return false
		}
		visit(rest, value)
		x.Delete(append(slices.Clip(prefix), rest...))
		gone.add(rest)
		return true
	})
	gone.end(x, prefix)
	if result == Dropped && k != nil {
		x.Delete(k)
	}
	return result
}

// A run is rows in a row that a step deletes. Later scans would step over each of them until a compaction, so a long run gets a range deletion too.
type run struct {
	first, last string
	rows        int
}

func (r *run) add(rest string) {
	if r.rows == 0 {
		r.first = rest
	}
	r.last, r.rows = rest, r.rows+1
}

func (r *run) end(x *Tx, prefix []byte) {
	if r.rows > fewRows {
		x.DeleteGone(append(slices.Clip(prefix), r.first...), append(slices.Clip(prefix), r.last...))
	}
	*r = run{}
}
