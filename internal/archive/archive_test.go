package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/archive/archivepb"
	"github.com/hushdex/hushdex/internal/archive/objects"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/fuzzing"
)

const (
	testCluster = 7
	plaintext   = "the sealing secret"
)

var (
	testSecret = [32]byte{1}
	testKey    = &Key{2}
	attached   = Attachment{ID: 11, Writer: 12}
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// A fixture is an archive in a folder, and its writer.
type fixture struct {
	Archive
	ctx    context.Context
	dir    string
	writer *Writer
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{ctx: t.Context(), dir: t.TempDir()}
	f.Archive = ofCatalog(must(objects.Open(f.ctx, "file://"+f.dir)))
	f.writer = must(f.Start(f.ctx, attached, 0, entries(1)))
	return f
}

func ofCatalog(store objects.Store) Archive { return New(store).OfCatalog(testCluster, testSecret) }

func (f *fixture) node() Archive { return New(f.store).OfNode(f.NodeAccess()) }

func entries(n int) []*Entry { return slices.Repeat([]*Entry{{Term: 1, Data: []byte(plaintext)}}, n) }

func (f *fixture) grow(segments int) {
	for range segments {
		check(f.writer.Append(f.ctx, entries(2)))
	}
}

func piece(w *PieceWriter, data []byte, after, through uint64) *Piece {
	must(w.Write(data))
	return must(w.Finish(after, through))
}

// copyTable makes a copy that needs the log from the newest segment on.
func (f *fixture) copyTable(data []byte) Copy {
	tail := f.writer.Tail()
	folder := must(f.BeginCopy(f.ctx, TableCopy, tail, tail.After))
	return must(f.FinishTable(f.ctx, folder, piece(f.WriteTable(f.ctx, folder), data, tail.After, tail.Through()), tail))
}

// beginIndexCopy writes pieces as nodes would.
func (f *fixture) beginIndexCopy(spans ...index.Span) (Folder, []*Piece) {
	tail := f.writer.Tail()
	folder, pieces := f.NewFolder(IndexCopy, tail.Number), []*Piece{{Kind: archivepb.Piece_KIND_RECORDS}}
	for _, span := range spans {
		pieces = append(pieces, &Piece{Kind: archivepb.Piece_KIND_ENTRIES, FirstSlot: uint32(span.First), LastSlot: uint32(span.Last)})
	}
	for _, p := range pieces {
		p.Attempt, p.Parts, p.NeedsAfter, p.FirstRead, p.NeedsThrough = f.Random(), 1, tail.After, tail.Through(), tail.Through()
		check(f.node().WritePages(f.ctx, folder, p, 0, []*Page{{Reply: fmt.Append(nil, "sealed ", SlotsOf(p))}}))
	}
	return folder, pieces
}

func (f *fixture) finishIndexCopy(folder Folder, pieces []*Piece) (Copy, error) {
	for _, p := range pieces {
		if err := f.Accept(f.ctx, folder, p); err != nil {
			return Copy{}, err
		}
	}
	return f.FinishIndex(f.ctx, folder, pieces, f.writer.Tail())
}

var halves = []index.Span{{First: 0, Last: 0x7fff}, {First: 0x8000, Last: 0xffff}}

func (f *fixture) copyIndex() Copy { return must(f.finishIndexCopy(f.beginIndexCopy(halves...))) }

func (f *fixture) verifyCopy(c Copy) error {
	return errors.Join(errorOf(f.verifyPieces(f.ctx, c.Folder, c.Pieces)), errorOf(f.verifyLog(f.ctx, c, f.writer.Tail())))
}

func (f *fixture) verify(kinds ...CopyKind) error {
	tail, err := f.Tail(f.ctx)
	for _, kind := range kinds {
		if err == nil {
			_, err = f.Verify(f.ctx, kind, tail)
		}
	}
	return err
}

func (f *fixture) names() (names []string) {
	check(fs.WalkDir(os.DirFS(f.dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			names = append(names, name)
		}
		return err
	}))
	return names
}

func (f *fixture) path(name string) string { return filepath.Join(f.dir, name) }

func TestWhatIsWrittenIsReadBack(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	table := make([]byte, 2*PartSize+100)
	must(rand.NewChaCha8([32]byte{}).Read(table))
	f.copyTable(table)
	f.grow(1200) // into a second folder

	check(f.StoreKey(f.ctx, testKey))
	reader := must(New(f.store).Unlock(f.ctx, testKey))
	tail := must(reader.Tail(f.ctx))
	c := must(reader.NewestCopy(f.ctx, TableCopy, tail.Attachment))
	r := reader.ReadPiece(f.ctx, c.Folder, c.Pieces[0])
	defer r.Close()
	if !bytes.Equal(must(io.ReadAll(r)), table) {
		t.Error("the table differs")
	}
	var read uint64
	for s, err := range reader.LogOf(f.ctx, c, tail) {
		check(err)
		for _, e := range s.Entries {
			if read++; string(e.Data) != plaintext {
				t.Fatalf("entry %d is %q", read, e.Data)
			}
		}
	}
	if tail.Cluster != testCluster || tail.Number != 1201 || read != 2401 || tail.Through() != read {
		t.Errorf("cluster %d has %d segments through position %d, and %d entries were read", tail.Cluster, tail.Number, tail.Through(), read)
	}
}

func TestEveryDamagedObjectIsNamed(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.copyTable([]byte(plaintext))
	f.copyIndex()
	f.grow(3)
	names := slices.DeleteFunc(f.names(), func(name string) bool { return strings.Contains(name, acceptedFolder) }) // No restore reads those.
	if len(names) != 10 {
		t.Fatalf("the objects are %q", names)
	}
	newest := f.writer.Tail().Name()
	for i, name := range names {
		sound := must(os.ReadFile(f.path(name)))
		b := must(f.get(f.ctx, name)).body
		flipped := bytes.Clone(sound)
		flipped[len(flipped)-sha256.Size-1] ^= 1
		harms := map[string][]byte{
			"emptied": {}, "cut": sound[:len(sound)-1], "extended": append(bytes.Clone(sound), 0), "flipped": flipped,
			"altered":            withChecksum(flipped[:len(flipped)-sha256.Size]),
			"misplaced":          must(os.ReadFile(f.path(names[(i+1)%len(names)]))),
			"of another cluster": must(f.OfCatalog(testCluster+1, testSecret).encode(name, b)),
			"under another key":  must(f.OfCatalog(testCluster, [32]byte{2}).encode(name, b)),
		}
		if name != newest { // Nothing in the archive comes after that one.
			harms["missing"] = nil
			if segmentNumber(name) != 0 { // Other names have a random part.
				harms["of another history"] = must(f.encode(name, b))
			}
		}
		for harm, data := range harms {
			if data == nil {
				check(os.Remove(f.path(name)))
			} else {
				check(os.WriteFile(f.path(name), data, 0o600))
			}
			if err := f.verify(TableCopy, IndexCopy); err == nil || !strings.Contains(err.Error(), name) {
				t.Errorf("%s is %s: %v", name, harm, err)
			}
			check(os.WriteFile(f.path(name), sound, 0o600))
		}
	}
	check(f.verify(TableCopy, IndexCopy))
}

func TestALogThatEndsBeforeACopyIsDamage(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.grow(2)
	f.copyTable(nil)
	newest := f.writer.Tail().Name()
	check(os.Remove(f.path(newest)))
	if err := f.verify(TableCopy); !IsDamage(err) || !strings.Contains(err.Error(), newest) {
		t.Fatal(err)
	}
}

// step returns an entry with plaintext around the run that it adds.
func step(at index.Position, run []byte) *Entry {
	c := Change{index.Change{Position: at, Runs: []index.Run{{Generation: 1, Data: run}}}, 2, 3, 0}
	return &Entry{Term: 1, Data: slices.Concat([]byte(plaintext), run, []byte(plaintext)), Change: c.Message()}
}

func TestANodeOpensOnlyWhatIsSealed(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	run := bytes.Repeat([]byte{9}, 1000*index.KeySize)
	check(errors.Join(f.StoreKey(f.ctx, testKey), f.writer.Append(f.ctx, []*Entry{step(2, run)})))
	f.copyTable([]byte(plaintext))
	c := f.copyIndex()
	for _, name := range f.names() {
		o, _ := f.node().get(f.ctx, name)
		if bytes.Contains(slices.Concat(must(os.ReadFile(f.path(name))), o.sealed, o.secret), []byte(plaintext)) {
			t.Errorf("%s shows plaintext", name)
		}
	}
	if got := must(f.node().ReadPages(f.ctx, c.Folder, c.PieceWith(0x8000), 0))[0].Reply; string(got) != fmt.Sprint("sealed ", halves[1]) {
		t.Errorf("the page is %q", got)
	}
	if got := must(must(f.node().Tail(f.ctx)).Changes()); len(got) != 1 || !bytes.Equal(got[0].Runs[0].Data, run) {
		t.Errorf("the changes are %v", got)
	}
	if !bytes.Equal(must(f.Tail(f.ctx)).Entries[0].Data, step(2, run).Data) {
		t.Error("the catalog reads another entry than it wrote")
	}
	if size := len(must(os.ReadFile(f.path(segmentName(2))))); size > len(run)+500 {
		t.Errorf("a run of %d bytes takes %d", len(run), size)
	}
	want(t, "a node's write to the log", must(f.node().Resume(f.ctx, attached)).Append(f.ctx, nil), errNoKey)
}

func TestTheArchiveOutlastsTheCredentials(t *testing.T) {
	t.Parallel()
	f, newer := newFixture(t), &Key{3}
	check(f.StoreKey(f.ctx, testKey))
	if _, err := New(f.store).Unlock(f.ctx, newer); !strings.Contains(fmt.Sprint(err), "with these credentials") {
		t.Fatal(err)
	}
	check(errors.Join(os.WriteFile(f.path(keyName(newer)), nil, 0o600), f.StoreKey(f.ctx, newer), os.Remove(f.path(keyName(testKey)))))
	if got := must(must(New(f.store).Unlock(f.ctx, newer)).Tail(f.ctx)).Entries[0].Data; string(got) != plaintext {
		t.Fatalf("the first entry is %q", got)
	}
}

func TestChangesAreReadFromAnyPositionAndOnlyOfTheCatalogsHistory(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	c := f.copyIndex()
	var all []index.Position
	for i := range 40 {
		all = append(all, index.Position(f.writer.Tail().Through()+1))
		check(errors.Join(f.writer.Append(f.ctx, append([]*Entry{step(all[i], make([]byte, index.KeySize))}, entries(i%3)...)), f.writer.Append(f.ctx, entries(i%2))))
	}
	tail := f.writer.Tail()
	contents := f.Describe(c.Folder, tail, all[39])
	read := func(after index.Position) (got []index.Position, err error) {
		r, err := f.node().ReadChanges(f.ctx, c, contents, after)
		for changes := []Change{{}}; err == nil && len(changes) > 0; {
			changes, err = r.Next(f.ctx, contents)
			for _, change := range changes {
				got = append(got, change.Position)
			}
		}
		return got, err
	}
	for i, at := range all {
		if got := must(read(at - 1)); !slices.Equal(got, all[i:]) {
			t.Fatalf("after position %d come %v", at-1, got)
		}
	}
	for _, name := range []string{segmentName(20), tail.Name()} {
		sound := must(os.ReadFile(f.path(name)))
		check(os.WriteFile(f.path(name), must(f.encode(name, must(f.get(f.ctx, name)).body)), 0o600))
		if got, err := read(1); !strings.Contains(fmt.Sprint(err), name) || name != tail.Name() && len(got) >= 10 {
			t.Errorf("with %s of another history, %d changes were read: %v", name, len(got), err)
		}
		check(os.WriteFile(f.path(name), sound, 0o600))
	}
}

func TestACopyNeedsEverySlotOnceAndItsLog(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for _, spans := range [][]index.Span{nil, halves[:1], halves[1:], {halves[0], {First: 0x7fff, Last: 0xffff}}, {halves[0], {First: 0x8001, Last: 0xffff}}} {
		folder, pieces := f.beginIndexCopy(spans...)
		if _, err := f.finishIndexCopy(folder, pieces); !IsDamage(err) {
			t.Errorf("slots %v: %v", spans, err)
		}
	}
	f.grow(1)
	for name, spoil := range map[string]func(*Piece){
		"an earlier log": func(p *Piece) { p.NeedsAfter-- }, "a later log": func(p *Piece) { p.NeedsThrough++ }, "a lost part": func(p *Piece) { p.Attempt++ },
		"older records": func(p *Piece) { p.FirstRead-- },
	} {
		folder, pieces := f.beginIndexCopy(halves...)
		spoil(pieces[1])
		if _, err := f.finishIndexCopy(folder, pieces); !IsDamage(err) {
			t.Errorf("a piece needs %s: %v", name, err)
		}
	}
	if _, err := f.NewestCopy(f.ctx, IndexCopy, attached.ID); !errors.Is(err, ErrNoCopy) {
		t.Fatal(err)
	}
}

func withChecksum(data []byte) []byte {
	sum := sha256.Sum256(data)
	return append(bytes.Clone(data), sum[:]...)
}

func FuzzDecode(f *testing.F) {
	a := ofCatalog(nil)
	for _, name := range []string{"log/000000/000/001", "index/1/manifest"} {
		data := must(a.encode(name, body{sealed: []byte(plaintext)}))
		f.Add(name, data[:len(data)-sha256.Size])
	}
	f.Fuzz(func(t *testing.T, name string, data []byte) {
		defer fuzzing.Bound(t, len(name)+len(data))()
		if o, err := a.decode(name, withChecksum(data)); err == nil && string(o.sealed)+string(o.secret) != plaintext {
			t.Errorf("a forged object holds %q", o.body)
		}
	})
}

func TestEveryPointIsFoundDespiteLaterDamage(t *testing.T) {
	t.Parallel()
	f, now := newFixture(t), time.Now()
	f.Now = func() time.Time { return now }
	f.writer = must(f.Resume(f.ctx, attached))
	var segments []Segment
	for i := range 40 {
		now = now.Add(time.Second)
		if f.grow(1); i%15 == 5 {
			f.copyTable(nil)
			f.copyIndex()
		}
		segments = append(segments, f.writer.Tail())
	}
	for _, lost := range segments[30:39] {
		check(os.Remove(f.path(lost.Name())))
	}
	for i, s := range segments[:28] {
		for _, point := range []Point{{Position: s.Through()}, {Time: s.Written()}, {Time: s.Written().Add(999 * time.Millisecond)}} {
			past, err := f.PastAt(f.ctx, f.writer.Tail(), point)
			if i < 5 {
				if !strings.Contains(fmt.Sprint(err), "the archive has only") {
					t.Errorf("%v, before the first copy: %v", point, err)
				}
			} else if copied := segments[i-(i-5)%15].Number; err != nil || past.Position != s.Through() || past.Index.LastSegment != copied || past.Table.LastSegment != copied {
				t.Errorf("%v gives position %d and the copies %s and %s: %v", point, past.Position, past.Table.Folder, past.Index.Folder, err)
			}
		}
	}
}

func TestAPieceThatSeemedNotToBeAcceptedDoesNotSpoilItsCopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	folder, pieces := f.beginIndexCopy(halves[1], halves[0], index.Span{Last: 9})
	check(f.Accept(f.ctx, folder, pieces[3]))
	check(f.verifyCopy(must(f.finishIndexCopy(folder, pieces[:3]))))
}
