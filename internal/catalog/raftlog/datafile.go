package raftlog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/hushdex/hushdex/internal/platform/diskio"
)

// dataSuffix ends the names of the files that hold a table's rows.
const dataSuffix = ".sst"

// A dataFile is one of those. It never changes.
type dataFile struct {
	path string
	pebble.TableInfo
}

// liveFiles lists the files that hold g's rows now.
func (t *tables) liveFiles(g *tableDB) (files []dataFile, err error) {
	levels, err := g.db.SSTables()
	dir := t.path(g.number)
	for _, file := range slices.Concat(levels...) {
		files = append(files, dataFile{t.cfg.FS.PathJoin(dir, file.BackingSSTNum.String()+dataSuffix), file.TableInfo})
	}
	return files, err
}

// readData reads a data file from the disk, past every cache, and returns its size.
func (t *tables) readData(options *pebble.Options, path string, read func(*sstable.Reader) error) (size int64, err error) {
	file, err := diskio.OpenReader(t.cfg.FS, path)
	if err != nil {
		return 0, err
	}
	if size, err = readOpenData(options, file, read); err != nil {
		return 0, fmt.Errorf("%s: %w", path, err)
	}
	return size, nil
}

// readOpenData closes the file.
func readOpenData(options *pebble.Options, file sstable.ReadableFile, read func(*sstable.Reader) error) (size int64, err error) {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return 0, errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		return 0, errors.Join(err, file.Close())
	}
	return readable.Size(), errors.Join(read(reader), reader.Close())
}

// addStored adds the keys that a data file sets, from first up to but not including end, which may be nil.
// It returns how many those are, and about how many bytes they take.
func (f *keyFilter) addStored(file *sstable.Reader, first, end []byte) (rows, size int64, err error) {
	it, err := file.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return 0, 0, err
	}
	batch := keyBatch{filter: f}
	defer batch.flush()
	for row := it.SeekGE(first, 0); row != nil && (end == nil || bytes.Compare(row.K.UserKey, end) < 0); row = it.Next() {
		if size += int64(len(row.K.UserKey) + row.V.Len()); row.Kind() != pebble.InternalKeyKindDelete {
			batch.add(row.K.UserKey)
			rows++
		}
	}
	return rows, size, errors.Join(it.Error(), it.Close())
}
