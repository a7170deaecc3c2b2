package filestore

import (
	"sync/atomic"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
)

// A place names bytes of a file.
type place struct {
	file *file
	extent
}

// A piece is bytes that a lookup needs from the disk.
type piece struct {
	place
	data []byte
	err  error
	// survey, if set, is the file whose damage around the place is wanted instead, and lost the result.
	survey *entryFile
	lost   index.Spans
}

// A fetch is a store.Fetch's Work.
type fetch struct {
	// pieces up to held have been read, and the rest are lacking.
	pieces []piece
	held   int
	// places indexes the pieces, once they are too many to search.
	places  map[place]int
	waiting atomic.Int32
}

const fewPieces = 64

func fetchOf(f *store.Fetch) *fetch {
	if f == nil {
		return nil
	}
	if f.Work == nil {
		f.Work = new(fetch)
	}
	return f.Work.(*fetch)
}

func (f *fetch) Lacks() (reads, bytes int) {
	for i := f.held; i < len(f.pieces); i++ {
		bytes += f.pieces[i].size()
	}
	return len(f.pieces) - f.held, bytes
}

func (f *fetch) Release() {
	clear(f.pieces)
	f.pieces, f.held, f.places = f.pieces[:0], 0, nil
}

// need returns the piece at a place, and whether it has been read. If there is none, it notes that one is lacking.
func (f *fetch) need(at place) (p *piece, held bool) {
	i, found := f.places[at]
	for j := 0; j < min(len(f.pieces), fewPieces) && !found; j++ {
		i, found = j, f.pieces[j].place == at
	}
	if !found {
		i, f.pieces = len(f.pieces), append(f.pieces, piece{place: at})
		if i == fewPieces {
			f.places = map[place]int{}
		}
		if i >= fewPieces {
			f.places[at] = i
		}
	}
	return &f.pieces[i], i < f.held
}

// get fills dst as read does. With a fetch, which may be nil, it does not wait for the disk.
func (f *file) get(dst []byte, offset uint32, via *fetch) error {
	if via == nil {
		return f.read(dst, offset)
	}
	if f.useMapping(offset) {
		return copyMapped(dst, f.mapped[offset:])
	}
	p, held := via.need(place{f, extent{offset, offset + uint32(len(dst))}})
	if !held {
		return store.ErrNotFetched
	}
	copy(dst, p.data)
	return p.err
}

func (v *view) Fetch(fetches []*store.Fetch, done func([]*store.Fetch)) {
	for _, owner := range fetches {
		f := fetchOf(owner)
		lacking := f.pieces[f.held:]
		f.held = len(f.pieces)
		f.waiting.Store(int32(len(lacking)))
		if len(lacking) == 0 {
			v.threads.Go(func() { done([]*store.Fetch{owner}) })
		}
		for i := range lacking {
			v.threads.Go(func() {
				if p := &lacking[i]; p.survey != nil {
					p.lost = p.survey.damageAround(p.from)
				} else {
					p.data = make([]byte, p.size())
					p.err = p.file.read(p.data, p.from)
				}
				if f.waiting.Add(-1) == 0 {
					done([]*store.Fetch{owner})
				}
			})
		}
	}
}
