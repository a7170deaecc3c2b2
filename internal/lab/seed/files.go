package seed

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"path/filepath"
	"runtime"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/catalog/raftlog"
	"github.com/hushdex/hushdex/internal/catalog/table"
)

const (
	// Each level has a tenth of the rows of the one below, as in a table that has grown by itself.
	// With all rows in the last, reads would be cheaper, and compactions would have nothing to do for hours.
	levelCount, levelRatio = 3, 10
	fileSize               = 128 << 20
)

// A part is the keys from its own up to the next part's. rows gives its new ones in order, and may be nil.
type part struct {
	from []byte
	rows iter.Seq2[[]byte, []byte]
}

// writeFiles writes a table's rows, with the edited values and the parts' new rows, as sorted files. It returns their names by level, lowest first.
func writeFiles(ctx context.Context, dir string, old *raftlog.StoppedTable, parts []part, edited table.Rows) (levels [][]string, _ error) {
	levels = make([][]string, levelCount)
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, p := range parts {
		var end []byte
		if i+1 < len(parts) {
			end = parts[i+1].from
		}
		w := &levelWriter{options: old.FileOptions(), name: func(level int) string {
			mu.Lock()
			defer mu.Unlock()
			levels[level] = append(levels[level], filepath.Join(dir, fmt.Sprintf("%d-%d.sst", level, len(levels[level]))))
			return levels[level][len(levels[level])-1]
		}}
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			return errors.Join(old.View(func(t table.Reader) { w.merge(t, p, end, edited) }), w.close())
		})
	}
	return levels, group.Wait()
}

// A levelWriter spreads sorted rows over the levels. It keeps its first error for close.
type levelWriter struct {
	options sstable.WriterOptions
	name    func(level int) string
	files   [levelCount]*sstable.Writer
	err     error
}

func (w *levelWriter) merge(t table.Reader, p part, end []byte, edited table.Rows) {
	var old [][2][]byte
	t.Scan(p.from, end, func(key, value []byte) bool {
		if changed, found := edited[string(key)]; found {
			value = changed
		}
		old = append(old, [2][]byte{bytes.Clone(key), bytes.Clone(value)})
		return true
	})
	if p.rows != nil {
		for key, value := range p.rows {
			for ; len(old) > 0 && bytes.Compare(old[0][0], key) < 0; old = old[1:] {
				w.set(old[0][0], old[0][1])
			}
			w.set(key, value)
		}
	}
	for _, row := range old {
		w.set(row[0], row[1])
	}
}

func (w *levelWriter) set(key, value []byte) {
	if w.err != nil {
		return
	}
	level := 0
	for h := xxhash.Sum64(key); level < levelCount-1 && h%(levelRatio+1) == 0; h /= levelRatio + 1 {
		level++
	}
	if w.files[level] == nil {
		var file vfs.File
		if file, w.err = vfs.Default.Create(w.name(level), vfs.WriteCategoryUnspecified); w.err != nil {
			return
		}
		w.files[level] = sstable.NewWriter(objstorageprovider.NewFileWritable(file), w.options)
	}
	if w.err = w.files[level].Set(key, value); w.err == nil && w.files[level].Raw().EstimatedSize() > fileSize {
		w.err, w.files[level] = w.files[level].Close(), nil
	}
}

func (w *levelWriter) close() error {
	for _, file := range w.files {
		if file != nil {
			w.err = errors.Join(w.err, file.Close())
		}
	}
	return w.err
}
