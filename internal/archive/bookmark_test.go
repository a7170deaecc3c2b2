package archive

import (
	"context"
	"errors"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"
)

// shortTerms gives work to leaders that each last for termReads reads of a second.
type shortTerms struct {
	*fixture
	reads atomic.Int64
}

const termReads = 70

func (s *shortTerms) lead(work func(context.Context, Archive) error) error {
	ctx, depose := context.WithCancel(s.ctx)
	defer depose()
	a, end := s.Archive, s.reads.Load()+termReads
	a.Now = func() time.Time { return time.Unix(s.reads.Load(), 0) }
	a.store = faultyStore{Store: s.store, get: func(string) {
		if s.reads.Add(1) >= end {
			depose()
		}
	}}
	return work(ctx, a)
}

func (s *shortTerms) untilDone(work func(context.Context, Archive) error) error {
	err := context.Canceled
	for terms := 0; terms < 30 && errors.Is(err, context.Canceled); terms++ {
		err = s.lead(work)
	}
	return err
}

// beginLargeCopy returns the name of its first part, and the work that is left.
func (s *shortTerms) beginLargeCopy() (part string, finish func(context.Context, Archive) error) {
	folder, pieces := s.beginIndexCopy(halves...)
	for p := pieces[1]; p.Parts < termReads; p.Parts++ {
		check(s.WritePages(s.ctx, folder, p, p.Parts, nil))
	}
	return partName(folder, pieces[0], 0), func(ctx context.Context, a Archive) error {
		return errorOf(a.FinishIndex(ctx, folder, pieces, s.writer.Tail()))
	}
}

func TestLeadersWithShortTermsFinishACopyAndDeleteTheOldOne(t *testing.T) {
	t.Parallel()
	s := &shortTerms{fixture: newFixture(t)}
	s.copyBoth()
	s.grow(1)
	_, finish := s.beginLargeCopy()
	s.grow(termReads)
	if err := s.untilDone(finish); err != nil {
		t.Fatalf("the copy is never finished: %v", err)
	}
	err := s.untilDone(func(ctx context.Context, a Archive) error { return a.Expire(ctx, attached.ID, 0) })
	if left := must(filepath.Glob(s.path("index/*/[bm]*"))); err != nil || len(left) != 1 {
		t.Fatalf("expiry gives %v, and leaves the manifests and bookmarks %q", err, left)
	}
}

func TestABookmarkHidesNeitherALostPartNorDamageOfLongAgo(t *testing.T) {
	t.Parallel()
	for name, pause := range map[string]int64{"lost": 0, "cut": 24 * 60 * 60} {
		s := &shortTerms{fixture: newFixture(t)}
		part, finish := s.beginLargeCopy()
		first := s.lead(finish)
		check(harms[name](s.path(part)))
		s.reads.Add(pause)
		if err := s.untilDone(finish); first == nil || !IsDamage(err) {
			t.Errorf("with a part %s: %v, and then %v", name, first, err)
		}
	}
}
