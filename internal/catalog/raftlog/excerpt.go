package raftlog

import (
	"bytes"
	"io"
	"maps"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// An excerpt is some rows of a table. Its file is like a backup's, apart from the start, so that nothing is restored from it alone.
const excerptMagic = magicStem + "orders 1\n"

// FetchExcerpt returns the rows under some prefixes, from the pages that read fetches of one state. It passes over the others.
func FetchExcerpt(prefixes [][]byte, read func(first []byte) (pairs, next []byte, err error)) (table.Rows, error) {
	prefixes = slices.SortedFunc(slices.Values(prefixes), bytes.Compare)
	rows := table.Rows{}
	for first := []byte(nil); ; {
		pairs, next, err := read(first)
		if err == nil {
			err = pickRows(rows, pairs, prefixes)
		}
		i := slices.IndexFunc(prefixes, func(prefix []byte) bool { return bytes.Compare(next, table.PrefixEnd(prefix)) < 0 })
		if err != nil || next == nil || i < 0 {
			return rows, err
		}
		first = slices.MaxFunc([][]byte{next, prefixes[i]}, bytes.Compare)
	}
}

// WriteExcerpt writes rows, a page for each.
func WriteExcerpt(w io.Writer, rows table.Rows) error {
	keys := slices.Sorted(maps.Keys(rows))
	return writePages(w, excerptMagic, func([]byte) (pairs, next []byte, err error) {
		if len(keys) > 0 {
			pairs, next, keys = codec.AppendBytes(codec.AppendBytes(nil, keys[0]), rows[keys[0]]), []byte{}, keys[1:]
		}
		return pairs, next, nil
	})
}

// ReadExcerpt returns the rows under some prefixes, from an excerpt or a whole backup.
func ReadExcerpt(file io.Reader, prefixes [][]byte) (table.Rows, error) {
	rows := table.Rows{}
	return rows, readPages(file, []string{excerptMagic, backupMagic}, func(pairs []byte) error { return pickRows(rows, pairs, prefixes) })
}

func pickRows(rows table.Rows, pairs []byte, prefixes [][]byte) error {
	in := codec.NewReader(pairs)
	for in.Len() > 0 && in.Err() == nil {
		key, value := in.Bytes(), in.Bytes()
		if slices.ContainsFunc(prefixes, func(prefix []byte) bool { return bytes.HasPrefix(key, prefix) }) {
			rows[string(key)] = bytes.Clone(value)
		}
	}
	if in.Close() != nil {
		return errBadBackup
	}
	return nil
}
