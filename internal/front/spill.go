package front

import (
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// spillSize is how many apps' answers one goroutine completes and sends. That takes about a stint, which is worth waking a core for.
const spillSize = 24

// A spill is replies of a long frame that another goroutine takes. Completing and sending apps' answers is two thirds
// of a front's work, so on its streams' own goroutines it could use little more than one core for each node.
// The lookups that are open bound how many there are.
type spill struct {
	replies []spilled
	buckets []byte
}

type spilled struct {
	to *forwarded
	lookup.Reply
	records *pin
}

var spills = sync.Pool{New: func() any { return new(spill) }}

// with adds a copy of a reply. s may be nil.
func (s *spill) with(to *forwarded, r lookup.Reply, records *pin) *spill {
	if s == nil {
		s = spills.Get().(*spill)
	}
	if s.buckets = append(s.buckets, r.Bucket...); records != nil {
		records.Retain()
	}
	r.Bucket = s.buckets[len(s.buckets)-len(r.Bucket):]
	s.replies = append(s.replies, spilled{to, r, records})
	return s
}

func (s *spill) answerApart() {
	p := admission.Begin(time.Now())
	defer p.End()
	s.answer(p)
}

// answer ends the spill.
func (s *spill) answer(p *admission.Pass) {
	for _, r := range s.replies {
		if r.to.answer(p, r.Reply, r.records); r.records != nil {
			r.records.Release()
		}
	}
	if clear(s.replies); cap(s.buckets) <= 4*fullFrame {
		s.replies, s.buckets = s.replies[:0], s.buckets[:0]
		spills.Put(s)
	}
}
