package archive

import (
	"context"
	"fmt"
	"io"
	"iter"

	"github.com/hushdex/hushdex/internal/archive/archivepb"
	"github.com/hushdex/hushdex/internal/index"
)

// PartSize is under the 16 MiB from which the AWS SDK uploads an object in several requests.
const PartSize = 4 << 20

// A Piece is the bytes that one process wrote for a copy, stored as numbered parts. What they mean is up to that process.
type Piece = archivepb.Piece

// SlotsOf returns the slots of a piece of entries.
func SlotsOf(piece *Piece) index.Span {
	return index.Span{First: index.Slot(piece.GetFirstSlot()), Last: index.Slot(piece.GetLastSlot())}
}

// pieceName has the piece's random attempt. So a part that decrypts under its name is the one that was meant.
func pieceName(piece *Piece) string {
	what := "table"
	switch piece.Kind {
	case archivepb.Piece_KIND_RECORDS:
		what = "records"
	case archivepb.Piece_KIND_ENTRIES:
		what = fmt.Sprintf("slots-%04x-%04x", piece.FirstSlot, piece.LastSlot)
	}
	return fmt.Sprintf("%s-%016x", what, piece.Attempt)
}

func partName(folder Folder, piece *Piece, i uint64) string {
	return fmt.Sprintf("%s%s/%06d", folder, pieceName(piece), i)
}

// A PieceWriter stores what is written to it. After any error it must be dropped.
type PieceWriter struct {
	ctx     context.Context
	archive Archive
	folder  Folder
	piece   *Piece
	part    []byte
}

// WriteTable starts the only piece of a TableCopy.
func (a Archive) WriteTable(ctx context.Context, folder Folder) *PieceWriter {
	return &PieceWriter{ctx: ctx, archive: a, folder: folder, piece: &Piece{Kind: archivepb.Piece_KIND_TABLE, Attempt: a.Random()}}
}

func (w *PieceWriter) Write(data []byte) (n int, err error) {
	for n < len(data) && err == nil {
		taken := min(PartSize-len(w.part), len(data)-n)
		w.part, n = append(w.part, data[n:n+taken]...), n+taken
		if len(w.part) == PartSize {
			err = w.storePart()
		}
	}
	return n, err
}

func (w *PieceWriter) storePart() error {
	err := w.archive.putInCopy(w.ctx, partName(w.folder, w.piece, w.piece.Parts), w.part)
	w.piece.Parts, w.piece.Size, w.part = w.piece.Parts+1, w.piece.Size+uint64(len(w.part)), w.part[:0]
	return err
}

// Finish stores the rest, and returns the piece for the manifest. It is of use only with the log
// from after one position up to at least another.
func (w *PieceWriter) Finish(needsAfter, needsThrough uint64) (*Piece, error) {
	w.piece.NeedsAfter, w.piece.NeedsThrough = needsAfter, needsThrough
	if len(w.part) == 0 {
		return w.piece, nil
	}
	return w.piece, w.storePart()
}

func (a Archive) parts(ctx context.Context, folder Folder, piece *Piece) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for o, err := range a.getAll(ctx, piece.Parts, func(i uint64) string { return partName(folder, piece, i) }) {
			if !yield(o.inCopy(), err) {
				return
			}
		}
	}
}

// ReadPiece returns what was written to a piece. No byte is returned before its part has been checked.
func (a Archive) ReadPiece(ctx context.Context, folder Folder, piece *Piece) io.ReadCloser {
	next, stop := iter.Pull2(a.parts(ctx, folder, piece))
	return &pieceReader{next: next, stop: stop}
}

type pieceReader struct {
	next func() ([]byte, error, bool)
	stop func()
	part []byte
	err  error
}

func (r *pieceReader) Read(into []byte) (int, error) {
	for len(r.part) == 0 && r.err == nil {
		var more bool
		if r.part, r.err, more = r.next(); !more {
			r.err = io.EOF
		}
	}
	if r.err != nil {
		return 0, r.err
	}
	n := copy(into, r.part)
	r.part = r.part[n:]
	return n, nil
}

func (r *pieceReader) Close() error {
	r.stop()
	return nil
}
