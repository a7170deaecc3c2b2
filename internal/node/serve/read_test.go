package serve

import (
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/scan"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/proto/forward"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// A coldReplica has nothing in memory.
type coldReplica struct {
	Replica
	Reading
}

func (r coldReplica) Begin() (Reading, error) { return r, nil }
func (coldReplica) Bound() index.Position     { return 0 }
func (coldReplica) Prefetch([]index.Range)    {}
func (coldReplica) Append(dst []byte, _ *scan.Scanner, _ lookup.Query, _ *lookup.Held, _ int) ([]byte, error) {
	return dst, store.ErrNotFetched
}

type waitingSink struct{ Sink }

func (s waitingSink) Waits(*admission.Pass, int) Sink { return s }

func TestALookupThatNeedsTheDiskPaysForFinishingWhenItBegins(t *testing.T) {
	s, p := New(coldReplica{}, nil, nil), &admission.Pass{Now: time.Now()} // which is never ended, so nothing is read
	begun, cost := s.Read(p, &Batch{Queries: make([]forward.Query, Stride)}, waitingSink{}, 0, Stride)
	const finishing = 15 * time.Microsecond
	if begun == 0 || begun > int(admission.Stint/finishing)+1 || cost < time.Duration(begun)*finishing {
		t.Errorf("a stint of %v began %d lookups, and charged %v for them", admission.Stint, begun, cost)
	}
}
