package filestore

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/yield"
)

// A livenessLog is how a layout saves which generations are small, and which records of each
// file are dead. Either can be far too much for the manifest, which every flush and merge rewrites.
//
// The log is a series of items. The newest are in the manifest, and move to a file once
// they are many. When those files are many, a checkpoint replaces them all.
type livenessLog struct {
	// files have no body: the items are their index. The first checkpoint of them were written from memory together.
	files      []*file
	checkpoint int
	tail       []byte
}

// The kinds of item.
const (
	smallAdded uint8 = iota + 1
	smallRemoved
	smallBlock
	deadList
)

const (
	// A tail of over 1/tailShare of a piece moves to a file.
	tailShare = 128
	// A checkpoint is due after maxLivenessFiles, or once they weigh a piece and 1/checkpointShare of the
	// last one. Their scattered generations are slow to load, so that bounds the time to open.
	maxLivenessFiles = 128
	checkpointShare  = 16
)

// appendGenerations encodes generations that are in order, by their differences.
func appendGenerations(dst []byte, list []index.Generation) []byte {
	dst = codec.AppendCount(dst, len(list))
	previous := index.Generation(0)
	for _, g := range list {
		dst, previous = codec.AppendUint(dst, g-previous), g
	}
	return dst
}

// readGenerations undoes appendGenerations, and appends to list.
func readGenerations(r *codec.Reader, list []index.Generation) []index.Generation {
	list, added := extend(list, r.Count())
	g := index.Generation(0)
	for i := range added {
		g += codec.Uint[index.Generation](r)
		added[i] = g
	}
	return list
}

func appendSmall(dst []byte, set index.GenerationSet, on bool) []byte {
	if on {
		return set.Append(append(dst, smallAdded))
	}
	return set.Append(append(dst, smallRemoved))
}

func appendDead(dst []byte, in fileNumber, list []index.Generation) []byte {
	if len(list) == 0 {
		return dst
	}
	return appendGenerations(codec.AppendUint(append(dst, deadList), in), list)
}

// A livenessSum is what the items of a log add up to. The dead are in no order, and some are of files that are gone.
type livenessSum struct {
	edit  *edit
	small generationBitmap
	dead  map[fileNumber][]index.Generation
}

func newLivenessSum() *livenessSum {
	return &livenessSum{edit: new(edit), dead: map[fileNumber][]index.Generation{}}
}

func (sum *livenessSum) add(items []byte) error {
	r := codec.NewReader(items)
	for r.Len() > 0 {
		switch kind := codec.Uint[uint8](r); kind {
		case smallAdded, smallRemoved:
			sum.small.put(sum.edit, index.ReadGenerationSet(r), kind == smallAdded)
		case smallBlock:
			var b generationBlock
			number, words := codec.Uint[index.Generation](r), r.Fixed(8*len(b))
			for i := range len(words) / 8 {
				b[i] = binary.BigEndian.Uint64(words[8*i:])
			}
			sum.small.putBlock(sum.edit, number, b)
		case deadList:
			in := codec.Uint[fileNumber](r)
			sum.dead[in] = readGenerations(r, sum.dead[in])
		default:
			r.Fail()
		}
	}
	if r.Close() != nil {
		return errDamaged
	}
	return nil
}

// openLiveness opens a file of the log, and passes on its items.
func (d *folder) openLiveness(info fileInfo, take func(items []byte) error) (*file, error) {
	f := &file{fileInfo: info}
	items, err := d.open(f)
	if err == nil {
		err = take(items)
	}
	if err != nil {
		return nil, errors.Join(f.explain(err, nil), f.close())
	}
	return f, nil
}

func (d *folder) writeLiveness(items []byte) (f *file, err error) {
	w := d.create(0)
	info, err := w.finish(items)
	if err == nil {
		f, err = d.openLiveness(info, func([]byte) error { return nil })
	}
	if err != nil {
		w.abandon()
	}
	return f, err
}

// checkpointItems passes on items that add up to l's whole log, about size bytes at a time.
func (l *layout) checkpointItems(size int, write func(items []byte) error) (err error) {
	var items []byte
	spill := func(atLeast int) {
		if len(items) >= atLeast && err == nil {
			yield.ToNetwork()
			err, items = write(items), items[:0]
		}
	}
	for number, b := range l.small.blocks.from(0) {
		items = codec.AppendUint(append(items, smallBlock), number)
		for _, word := range b {
			items = binary.BigEndian.AppendUint64(items, word)
		}
		if spill(size); err != nil {
			return err
		}
	}
	for _, p := range l.records {
		if p.recordFile != nil {
			items = appendDead(items, p.number, p.dead)
			spill(size)
		}
	}
	spill(1)
	return err
}

func (log *livenessLog) checkpointDue(piece int) bool {
	bytes := func(files []*file) (sum int) {
		for _, f := range files {
			sum += int(f.size)
		}
		return sum
	}
	since := log.files[log.checkpoint:]
	return len(since) >= maxLivenessFiles || bytes(since)+len(log.tail) > piece+bytes(log.files[:log.checkpoint])/checkpointShare
}

// emptyLivenessTail takes the tail of a layout's log out of the manifest.
func (s *fileStore) emptyLivenessTail(from *layout) (err error) {
	var written []*file
	write := func(items []byte) error {
		f, err := s.writeLiveness(items)
		if err == nil {
			written = append(written, f)
		}
		return err
	}
	log := from.livenessLog
	if log.checkpointDue(s.piece) {
		err = from.checkpointItems(s.piece, write)
		log.files, log.checkpoint = written, len(written)
	} else {
		err = write(log.tail)
		log.files = slices.Concat(log.files, written)
	}
	if err != nil {
		s.discard(written...)
		return err
	}

	s.saving.Lock()
	defer s.saving.Unlock()
	l := s.layout().clone()
	log.tail = slices.Clone(l.livenessLog.tail[len(log.tail):]) // flushes only append to it
	l.livenessLog = log
	return s.commit(l, nil)
}
