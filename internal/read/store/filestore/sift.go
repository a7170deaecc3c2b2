package filestore

import (
	"github.com/hushdex/hushdex/internal/index"
)

func (v *view) Sift(run index.Run) (index.Run, error) {
	if v.contexts.get(run.Generation) == nil {
		return run, nil
	}
	s := sifter{run: run, stored: make([]bool, run.Len())}
	t := &v.trees[entryTree]
	for _, segment := range t.mem.segments {
		if run.Generation <= segment.newest {
			s.probeSegment(segment)
		}
	}
	for first := 0; first < len(s.stored); {
		stripe, end := &t.stripes[t.stripeOf(s.key(first).slot())], first+1
		for end < len(s.stored) && s.key(end).slot() <= stripe.Last {
			end++
		}
		for _, p := range stripe.parts {
			if err := s.probePart(p, first, end); err != nil {
				return run, err
			}
		}
		first = end
	}
	return s.rest(), nil
}

// A sifter looks for the twins of a run's entries.
type sifter struct {
	run    index.Run
	stored []bool
	twins  int
	batch  batch
}

func (s *sifter) key(i int) key { return keyOf(s.run.Entry(i)) }

// match looks for entry i's twin among rows that start at its key or later.
func (s *sifter) match(i int, rows []row) {
	for k := s.key(i); len(rows) > 0 && rows[0].key() == k; rows = rows[1:] {
		if rows[0].generation() == s.run.Generation {
			s.stored[i] = true
			s.twins++
			return
		}
	}
}

func (s *sifter) probeSegment(segment *segment) {
	for i, stored := range s.stored {
		if !stored {
			s.match(i, segment.from(s.key(i)))
		}
	}
}

func (s *sifter) probePart(p *part, first, end int) error {
	if p.lost {
		return p.explain(errDamaged, p.live)
	}
	if s.run.Generation < p.oldest || s.run.Generation > p.newest {
		return nil
	}
	for i := first; i < end; i++ {
		r := keyRange{s.key(i), s.key(i)}
		if e := p.find(r); e.size() > 0 && !s.stored[i] {
			s.batch.reset()
			if err := p.load(&s.batch, e, r); err != nil {
				return err
			}
			s.match(i, s.batch.rows)
		}
	}
	return nil
}

func (s *sifter) rest() index.Run {
	rest := s.run
	if s.twins > 0 {
		rest.Data = make([]byte, 0, (len(s.stored)-s.twins)*rest.Stride())
		for i, stored := range s.stored {
			if !stored {
				rest.Data = append(rest.Data, s.run.Entry(i)...)
			}
		}
	}
	return rest
}
