package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hushdex/hushdex/internal/archive/archivepb"
	"github.com/hushdex/hushdex/internal/index"
)

// A CopyKind is the folder of one kind of copy.
type CopyKind string

const (
	// TableCopy is of the catalog's table, which nodes cannot open.
	TableCopy CopyKind = "table/"
	// IndexCopy is of the nodes' records and entries, which are sealed.
	IndexCopy CopyKind = "index/"
)

// nodesWrite reports whether an object has no secret section. It goes by the name, so that neither a caller nor a header can choose.
func nodesWrite(name string) bool { return strings.HasPrefix(name, string(IndexCopy)) }

// inCopy returns the one section that an object of a copy uses.
func (o object) inCopy() []byte {
	if nodesWrite(o.name) {
		return o.sealed
	}
	return o.secret
}

func (a Archive) putInCopy(ctx context.Context, name string, data []byte) error {
	b := body{secret: data}
	if nodesWrite(name) {
		b = body{sealed: data}
	}
	_, err := a.put(ctx, name, b)
	return err
}

func (a Archive) putMessage(ctx context.Context, name string, m proto.Message) error {
	data, err := proto.Marshal(m)
	if err != nil {
		return err
	}
	return a.putInCopy(ctx, name, data)
}

func (a Archive) getMessage(ctx context.Context, name string, m proto.Message) error {
	o, err := a.get(ctx, name)
	if err != nil {
		return err
	}
	return o.unmarshal(o.inCopy(), m)
}

// ErrNoCopy reports that no copy has been finished since the archive was attached.
var ErrNoCopy = errors.New("the archive has no complete copy yet")

// A Folder holds one copy, finished or not. Its name starts with the first segment that the copy needs,
// which keeps the log from expiring while the copy is being made.
type Folder string

// FirstSegment returns 0 for a name that is no copy's.
func (f Folder) FirstSegment() uint64 {
	_, name, _ := strings.Cut(string(f), "/")
	digits, _, _ := strings.Cut(name, "-")
	number, err := strconv.ParseUint(digits, 10, 64)
	if err != nil || !strings.HasSuffix(string(f), "/") {
		return 0
	}
	return number
}

func (f Folder) manifestName() string { return string(f) + "manifest" }

// A Copy is whole: when its manifest was written, all its parts and the log that it needs had been read back.
type Copy struct {
	Folder Folder
	*archivepb.Manifest
}

// Made returns when the copy was finished, by its writer's clock.
func (c Copy) Made() time.Time { return time.UnixMilli(c.GetUnixMillis()) }

// Draft returns what a copy has so far, for CheckFit.
func Draft(folder Folder, attachment uint64, pieces []*Piece) Copy {
	return Copy{folder, &archivepb.Manifest{Attachment: attachment, Pieces: pieces}}
}

// Empty reports whether c stands for the index before its first change, which needs no objects.
func (c Copy) Empty() bool { return len(c.GetPieces()) == 0 }

// ReadFrom returns the position at which a copy of the index read its first page. Its log has every later change.
// In a quiet cluster, that may be long before its first segment.
func (c Copy) ReadFrom() index.Position {
	if c.Empty() {
		return 0
	}
	return index.Position(c.Pieces[0].FirstRead)
}

// PieceWith returns the piece that has a slot, of a copy of the index.
func (c Copy) PieceWith(slot index.Slot) *Piece {
	if c.Empty() {
		return &Piece{Kind: archivepb.Piece_KIND_ENTRIES, LastSlot: uint32(index.Everything.Last)}
	}
	entries := c.Pieces[1:]
	return entries[sort.Search(len(entries), func(i int) bool { return SlotsOf(entries[i]).Last >= slot })]
}

const emptyFolder = Folder(IndexCopy + "1-empty/")

// emptyIndex returns the Empty copy, or ErrNoCopy unless the log still starts with the cluster.
func (a Archive) emptyIndex(ctx context.Context, attachment uint64) (Copy, error) {
	first, err := a.Segment(ctx, 1)
	if isMissing(err) || err == nil && (!slices.ContainsFunc(first.Entries, (*Entry).GetFounds) || first.Attachment != attachment) {
		err = a.explainNoCopy(ctx, IndexCopy)
	}
	return Draft(emptyFolder, attachment, nil), err
}

// Size counts the bytes in the copy's pieces.
func (c Copy) Size() (size uint64) {
	for _, piece := range c.GetPieces() {
		size += piece.Size
	}
	return size
}

// BeginCopy names the folder for a copy whose pieces will need no log up to the position after.
func (a Archive) BeginCopy(ctx context.Context, kind CopyKind, tail Segment, after uint64) (Folder, error) {
	_, first, err := a.Find(ctx, Segment{}, tail, Point{Position: after})
	return a.NewFolder(kind, first.Number), err
}

// NewFolder names the folder for a copy that will need the log from a segment on.
func (a Archive) NewFolder(kind CopyKind, firstSegment uint64) Folder {
	return Folder(fmt.Sprintf("%s%012d-%s-%08x/", kind, firstSegment, a.Now().UTC().Format("20060102T150405.000"), uint32(a.Random())))
}

// FinishTable reads a table back, and the log that it needs up to tail. Only if all is sound does it write the manifest.
func (a Archive) FinishTable(ctx context.Context, folder Folder, table *Piece, tail Segment) (Copy, error) {
	return a.finishCopy(ctx, folder, []*Piece{table}, tail)
}

// FinishIndex does the same for the accepted pieces of an index. Their nodes have read them back, but the store may have lost some since.
func (a Archive) FinishIndex(ctx context.Context, folder Folder, pieces []*Piece, tail Segment) (Copy, error) {
	if c, err := a.readManifest(ctx, folder); !isMissing(err) { // The reply to its write may have been lost.
		return c, err
	}
	pieces = slices.SortedFunc(slices.Values(pieces), func(a, b *Piece) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.FirstSlot, b.FirstSlot))
	})
	return a.finishCopy(ctx, folder, pieces, tail)
}

func (a Archive) finishCopy(ctx context.Context, folder Folder, pieces []*Piece, tail Segment) (Copy, error) {
	c := Copy{folder, &archivepb.Manifest{Attachment: tail.Attachment, LastSegment: tail.Number, LogBytes: tail.LogBytes, Pieces: pieces}}
	if err := c.checkCoverage(); err != nil {
		return Copy{}, err
	}
	b, err := a.readBack(ctx, c)
	if err == nil {
		err = b.readLog(ctx, c, tail)
	}
	if err != nil {
		return Copy{}, err
	}
	b.remove(ctx)
	c.UnixMillis = a.Now().UnixMilli()
	return c, a.putMessage(ctx, folder.manifestName(), c.Manifest)
}

// checkCoverage returns an error unless the pieces are the table, or the records and then every slot once.
func (c Copy) checkCoverage() error {
	first, wantSlots := archivepb.Piece_KIND_TABLE, 0
	if nodesWrite(string(c.Folder)) {
		first, wantSlots = archivepb.Piece_KIND_RECORDS, index.Everything.Len()
	}
	if len(c.Pieces) == 0 || c.Pieces[0].Kind != first {
		return damage(c.Folder.manifestName(), "lacks the table or the records")
	}
	next := 0
	for _, piece := range c.Pieces[1:] {
		if piece.Kind != archivepb.Piece_KIND_ENTRIES || int(piece.FirstSlot) != next || piece.LastSlot < piece.FirstSlot || piece.FirstRead < c.Pieces[0].NeedsThrough {
			return damage(c.Folder.manifestName(), "does not go on with the entries of slot %d", next)
		}
		next = int(piece.LastSlot) + 1
	}
	if next != wantSlots {
		return damage(c.Folder.manifestName(), "has %d slots, not %d", next, wantSlots)
	}
	return nil
}

// Folders lists the copies of one kind, oldest first.
func (a Archive) Folders(ctx context.Context, kind CopyKind) (folders []Folder, err error) {
	names, err := a.list(ctx, string(kind))
	for _, name := range names {
		if Folder(name).FirstSegment() != 0 {
			folders = append(folders, Folder(name))
		}
	}
	return folders, err
}

// Copies yields an attachment's whole copies of one kind, newest first. It goes on after an error that is Damage.
func (a Archive) Copies(ctx context.Context, kind CopyKind, attachment uint64) iter.Seq2[Copy, error] {
	return func(yield func(Copy, error) bool) {
		folders, err := a.Folders(ctx, kind)
		if err != nil {
			yield(Copy{}, err)
			return
		}
		for _, folder := range slices.Backward(folders) {
			c, err := a.readManifest(ctx, folder)
			if isMissing(err) || err == nil && c.Attachment != attachment {
				continue
			}
			if !yield(c, err) || err != nil && !IsDamage(err) {
				return
			}
		}
	}
}

// NewestCopy returns the first of Copies, or ErrNoCopy.
func (a Archive) NewestCopy(ctx context.Context, kind CopyKind, attachment uint64) (Copy, error) {
	for c, err := range a.Copies(ctx, kind, attachment) {
		return c, err
	}
	return Copy{}, a.explainNoCopy(ctx, kind)
}

// explainNoCopy names the newest manifest that could have been there.
func (a Archive) explainNoCopy(ctx context.Context, kind CopyKind) error {
	folders, _ := a.Folders(ctx, kind) // It only adds to the error.
	if len(folders) == 0 {
		return fmt.Errorf("%w: %s is empty", ErrNoCopy, kind)
	}
	return fmt.Errorf("%w: %s is missing, or is from before the archive was last attached", ErrNoCopy, folders[len(folders)-1].manifestName())
}

func (a Archive) readManifest(ctx context.Context, folder Folder) (Copy, error) {
	c := Copy{folder, new(archivepb.Manifest)}
	err := a.getMessage(ctx, folder.manifestName(), c.Manifest)
	if err == nil {
		err = c.checkCoverage()
	}
	return c, err
}
