package exporter

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/archive/objects"
	"github.com/hushdex/hushdex/internal/export"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	basePoll = 2 * time.Second
	// maxBaseBackoff spaces the attempts at a base that cannot be finished. Each reads its records and the list of its pieces again.
	maxBaseBackoff = 30 * time.Second
	// A file of a base ends once it has fileSize bytes.
	fileSize = 4 << 20
	// piecesAtOnce bounds the memory that a base takes, at about three files each.
	piecesAtOnce = 8
	// A piece becomes one file of a copy's store, which keeps each open. Its size is a piecesPerBase-th of the index, within these bounds.
	minPieceSize, maxPieceSize = 8 << 20, 1 << 30
	piecesPerBase              = 2048
	// A new base is due once the changes since the last, or the copies' repairs, are as large as it is, and at least minChanges.
	minChanges = 64 << 20
)

// keepBases writes a base whenever one is due, or helps with one that is begun.
func (s *series) keepBases(ctx context.Context) error {
	for rest, backoff := time.Duration(0), basePoll; pause(ctx, rest); {
		rest = basePoll
		synced := s.synced()
		number, err := s.dueBase(ctx)
		if !synced { // The first heads need the newest base, but what is due is not known yet.
			rest = declinePause
			continue
		}
		if err == nil && number == 0 { // Reading all the records can take longer than a copy's request for slots may.
			_, err = s.withhold.current(ctx, s)
		} else if err == nil {
			err = s.writeBase(ctx, number)
			if errors.Is(err, errOtherLog) || errors.Is(err, export.ErrDamaged) {
				s.dropBase(number, err)
			}
		}
		if err == nil {
			backoff = basePoll
		} else {
			rest, backoff = backoff, min(2*backoff, maxBaseBackoff)
		}
		s.exporter.troubles.Note(ctx, writingBase, err)
	}
	return nil
}

// dueBase finds the newest complete base, and returns the number of the one to write, or 0.
func (s *series) dueBase(ctx context.Context) (uint64, error) {
	numbers, err := numbered(ctx, s.store, s.BasesFolder())
	if err != nil {
		return 0, err
	}
	var complete *export.Base
	for _, number := range slices.Backward(numbers) {
		var base export.Base
		if _, _, err := s.read(ctx, s.BaseFolder(number).Manifest(), &base); err == nil {
			complete = &base
			break
		} else if errors.Is(err, export.ErrDamaged) {
			s.dropBase(number, err)
		} else if !errors.Is(err, objects.ErrNotFound) {
			return 0, err
		}
	}
	s.mu.Lock()
	if complete != nil && (s.base == nil || s.base.ID != complete.ID) {
		s.repairBytes.Store(0)
	}
	s.base = complete
	newest, damaged := slices.Max(append(numbers, s.damagedBase)), s.damagedBase
	s.mu.Unlock()
	if newest > damaged && (complete == nil || complete.Number < newest) {
		return newest, nil
	}
	if base := s.offered(); base != nil && !s.outdated(base) {
		return 0, nil
	}
	return newest + 1, nil
}

func (s *series) outdated(base *export.Base) bool {
	denied, changes := s.exporter.reporter.denied(), s.lastPlace().Bytes-base.From.Bytes
	size, repairs := max(base.RecordBytes+base.EntryBytes, minChanges), s.repairBytes.Load()
	return changes > 0 && time.Since(base.Time) >= s.exporter.cfg.BaseEvery ||
		changes >= size || repairs >= size && time.Since(base.Finished) >= baseGrace ||
		slices.ContainsFunc(base.Withholds, func(n index.ProviderNumber) bool { return !slices.Contains(denied, n) })
}

// writeBase stores whatever a base still lacks.
func (s *series) writeBase(ctx context.Context, number uint64) error {
	folder := s.BaseFolder(number)
	plan, _, err := ensure(ctx, s.files, folder.Plan(), func() (_ export.Plan, _ [][]byte, err error) {
		plan := export.Plan{ID: newID(), Number: number, From: s.lastPlace(), Time: time.Now().UTC()}
		plan.Stride, err = s.chooseStride(ctx)
		return plan, nil, err
	})
	if err != nil {
		return err
	}
	s.exporter.cfg.Log.Info("writing a base", "base", number)
	base := export.Base{Plan: plan}
	readAt, err := s.writeRecords(ctx, &base)
	if err != nil {
		return err
	}
	// Entries are read after all records. Until the records are exact, a copy may drop entries that the changes bring.
	atLeast := readAt.Newest()

	var adding sync.Mutex
	writing, writes := errgroup.WithContext(ctx)
	writing.SetLimit(piecesAtOnce)
	pieces := plan.Pieces(index.Spans{index.Everything})
	// A random order spreads the reading over the groups, and the writing over the exporters.
	rand.Shuffle(len(pieces), func(i, j int) { pieces[i], pieces[j] = pieces[j], pieces[i] })
	s.exporter.metrics.piecesLeft.Set(float64(len(pieces)))
	for _, span := range pieces {
		writing.Go(func() error {
			piece, err := s.writePiece(writes, folder, span, base.LastRecords, atLeast)
			if err == nil {
				s.exporter.metrics.piecesLeft.Dec()
				adding.Lock()
				defer adding.Unlock()
				base.EntryBytes, readAt, base.Withholds = base.EntryBytes+piece.Bytes, readAt.With(piece.ReadAt...), union(base.Withholds, piece.Withholds)
			}
			return err
		})
	}
	if err := writing.Wait(); err != nil {
		return err
	}
	if err := s.confirm(ctx, readAt, plan.From); err != nil {
		return err
	}
	base.ReadAt, base.Finished = readAt, time.Now().UTC()
	if base, _, err = ensure(ctx, s.files, folder.Manifest(), func() (export.Base, [][]byte, error) { return base, nil, nil }); err != nil {
		return err
	}
	s.exporter.cfg.Log.Info("the base is complete", "base", number, "bytes", base.RecordBytes+base.EntryBytes)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.base = &base
	s.repairBytes.Store(0)
	return nil
}

// newID returns 26 random letters and digits.
func newID() string { return strings.ToLower(cryptorand.Text()) }

func checkLink(l export.Link, previous string) error {
	if l.Follows != previous {
		return fmt.Errorf("a file does not follow the one before: %w", export.ErrDamaged)
	}
	return nil
}

func union(a, b []index.ProviderNumber) []index.ProviderNumber {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// chooseStride estimates the index's size from a few pages.
func (s *series) chooseStride(ctx context.Context) (int, error) {
	const samples = 8
	var bytes, share float64
	for i := range samples {
		span := index.Span{First: index.Slot(i * index.Slots / samples), Last: index.Slot((i+1)*index.Slots/samples - 1)}
		from := span.Range().First
		m, err := s.exporter.link.entries(ctx, replication.EntriesRequest{Request: s.request(0), From: index.Cursor{Key: from}, Last: span.Last})
		if err != nil {
			return 0, err
		}
		end := m.Page.Next.Key
		if m.Page.Done {
			end = index.Span{Last: m.Last}.Range().Last
		}
		bytes, share = bytes+float64(len(m.Page.Data)), share+math.Ldexp(float64(end.Head()-from.Head())+1, -64)
	}
	total := max(bytes/share, 1)
	return int(min(max(min(max(total/piecesPerBase, minPieceSize), maxPieceSize)/total*index.Slots, 1), index.Slots)), nil
}

// writeRecords stores a base's records, and notes them in it. It returns where they were read.
func (s *series) writeRecords(ctx context.Context, base *export.Base) (readAt export.Marks, _ error) {
	for last := (export.Records{Link: export.Link{ID: base.ID}}); !last.Done; base.RecordFiles++ {
		header, size, err := ensure(ctx, s.files, s.BaseFolder(base.Number).Records(base.RecordFiles), func() (export.Records, [][]byte, error) {
			next, items := last, [][]byte(nil)
			next.Link = export.Link{ID: newID(), Follows: last.ID, ReadAt: slices.Clone(last.ReadAt)}
			for size := 0; size < fileSize && !next.Done; {
				records, err := s.nextRecords(ctx, &next, base.From.Mark.Position)
				if err != nil {
					return next, nil, err
				}
				items = append(items, records.Append(nil))
				size += len(items[len(items)-1])
			}
			return next, items, nil
		})
		if err := cmp.Or(err, checkLink(header.Link, last.ID)); err != nil {
			return nil, err
		}
		last, readAt = header, header.ReadAt
		base.RecordBytes, base.Newest, base.LastRecords = base.RecordBytes+int64(size), header.Newest, header.ID
	}
	return readAt, nil
}

// nextRecords reads the page of records that follows a header, and moves that on. Generations born since the first page are left out, so that the pages end.
func (s *series) nextRecords(ctx context.Context, at *export.Records, atLeast index.Position) (index.Change, error) {
	request := replication.RecordsRequest{
		Request: s.request(atLeast), AfterProvider: at.AfterProvider, AfterGeneration: at.AfterGeneration,
	}
	page, err := s.exporter.link.records(ctx, request)
	if err != nil {
		return index.Change{}, err
	}
	if len(at.ReadAt) == 0 {
		at.Newest = page.Newest
	}
	records := index.Change{
		Providers: page.Records.Providers, Small: page.Records.Small.Through(at.Newest),
		Contexts: slices.DeleteFunc(slices.Clone(page.Records.Contexts), func(c index.Context) bool { return c.Generation > at.Newest }),
	}
	request = request.After(page)
	at.AfterProvider, at.AfterGeneration, at.Done, at.ReadAt = request.AfterProvider, request.AfterGeneration, records.Empty(), at.ReadAt.With(page.ReadAt())
	return records, nil
}

// writePiece stores the entries of some slots.
func (s *series) writePiece(ctx context.Context, folder export.BaseFolder, span index.Span, lastRecords string, atLeast index.Position) (export.Piece, error) {
	piece, _, err := ensure(ctx, s.files, folder.Piece(span.First), func() (piece export.Piece, _ [][]byte, _ error) {
		for last := (export.Part{Link: export.Link{ID: lastRecords}, Next: index.Cursor{Key: span.Range().First}}); !last.Done; piece.Parts++ {
			part, size, err := ensure(ctx, s.files, folder.Part(span.First, piece.Parts), func() (export.Part, [][]byte, error) {
				part, pages, err := s.readPart(ctx, last.Next, span.Last, atLeast, func([][]byte) {})
				part.ID, part.Follows = newID(), last.ID
				return part, pages, err
			})
			if err := cmp.Or(err, checkLink(part.Link, last.ID)); err != nil {
				return piece, nil, err
			}
			last, piece.Bytes, piece.ReadAt = part, piece.Bytes+int64(size), piece.ReadAt.With(part.ReadAt...)
			piece.Withholds = union(piece.Withholds, part.Withholds())
		}
		return piece, nil, nil
	})
	return piece, err
}
