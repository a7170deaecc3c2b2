package socket

import "sync"

// pieceSize is the step in which a backlog is sent and freed.
const pieceSize = 16 << 10

// A Backlog is bytes that wait to be sent, in pieces. Its memory stays close to its length: in one
// slice, a last unsent byte would keep a whole answer alive, and a slice for each write would double tiny ones.
type Backlog [][]byte

// wholePieces spares the collector the large answers that the kernel does not take at once.
var wholePieces = sync.Pool{New: func() any { return new([pieceSize]byte) }}

func newPiece(wanted int) []byte {
	if wanted < pieceSize {
		return nil
	}
	return wholePieces.Get().(*[pieceSize]byte)[:0]
}

// recycle takes a piece that has been sent.
func recycle(piece []byte) {
	if len(piece) == pieceSize {
		wholePieces.Put((*[pieceSize]byte)(piece))
	}
}

// Add copies p to the end.
func (b *Backlog) Add(p []byte) {
	for len(p) > 0 {
		if len(*b) == 0 || len((*b)[len(*b)-1]) == pieceSize {
			*b = append(*b, newPiece(len(p)))
		}
		last := &(*b)[len(*b)-1]
		n := min(len(p), pieceSize-len(*last))
		*last, p = append(*last, p[:n]...), p[n:]
	}
}

// Len returns the number of bytes.
func (b *Backlog) Len() (n int) {
	for _, piece := range *b {
		n += len(piece)
	}
	return n
}
