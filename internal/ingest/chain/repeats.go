package chain

import (
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/index"
)

// A worker can drop repeats before they reach the log. It keeps a file of keys for each large
// context, with a record for each step. The record names that step's token and the one before, and the ledger
// stamps the context with the same token, if the context still has the one before. A removal
// clears the stamp. So the records up to the context's stamp are exactly entries that it has,
// whatever crashed, was restored, or came through another publisher. Files are never synced.
const (
	// mostRemembered bounds the keys of one context that are loaded.
	mostRemembered = 4 << 20
	// A record's header holds two tokens, the size of its keys, and a checksum of all that.
	recordHeader = 40
)

// fewestRemembered is the run from which a context gets a file. Tests lower it.
var fewestRemembered = 256

// A repeatFilter is one follower's. Only one step uses it at a time.
type repeatFilter struct {
	fs  vfs.FS
	dir string
	// known holds keys that context had at the stamp of each step since they were loaded, the last of which is stamp.
	context contextKey
	stamp   ledger.Token
	known   index.Run
	end     int64
}

func (f *repeatFilter) name(context contextKey) string {
	return f.fs.PathJoin(f.dir, hex.EncodeToString(context[:]))
}

func appendToken(dst []byte, t ledger.Token) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, t.Session), t.Step)
}

func readToken(b []byte) ledger.Token {
	return ledger.Token{Session: binary.BigEndian.Uint64(b), Step: binary.BigEndian.Uint64(b[8:])}
}

func checksum(header, keys []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(header[:recordHeader-4]), crc32.IEEETable, keys)
}

// load reads the records up to stamp. If the file does not lead there, it leaves f empty, with no stamp.
func (f *repeatFilter) load(file vfs.File, stamp ledger.Token) {
	f.stamp, f.known, f.end = ledger.Token{}, index.Run{}, 0
	var keys []byte
	var last ledger.Token
	var at int64
	for header := make([]byte, recordHeader); last != stamp; last = readToken(header[16:]) {
		if _, err := file.ReadAt(header, at); err != nil || readToken(header) != last {
			return
		}
		size := int(binary.BigEndian.Uint32(header[32:]))
		if size > 2*stepBytes {
			return
		}
		keys = append(keys, make([]byte, size)...)
		record := keys[len(keys)-size:]
		if _, err := file.ReadAt(record, at+recordHeader); err != nil && size > 0 || checksum(header, record) != binary.BigEndian.Uint32(header[36:]) {
			return
		}
		at += recordHeader + int64(size)
	}
	f.stamp, f.end, f.known = stamp, at, sortRuns([]unsortedRun{{parts: [][]byte{keys}}})[0]
}

// apply drops from run what its context had at stamp, and records the rest under to. It returns the stamp that it relied on.
func (f *repeatFilter) apply(context contextKey, run *index.Run, stamp, to ledger.Token, reload bool) (relied ledger.Token) {
	file, err := f.fs.OpenReadWrite(f.name(context), vfs.WriteCategoryUnspecified)
	if err != nil {
		return ledger.Token{}
	}
	defer file.Close()
	if reload || f.context != context || f.stamp != stamp {
		f.context = context
		f.load(file, stamp)
	}
	record := append(appendToken(appendToken(nil, f.stamp), to), make([]byte, 8)...)
	kept, known, n := run.Data[:0], 0, f.known.Len()
	for i := range run.Len() {
		entry := run.Entry(i)
		key := index.Key(entry)
		reached := func(j int) bool { return index.Key(f.known.Entry(known+j)).Compare(key) >= 0 }
		span := 1
		for known+span < n && !reached(span) {
			span *= 4
		}
		known += sort.Search(min(span, n-known), reached)
		if known == n || index.Key(f.known.Entry(known)) != key {
			record, kept = append(record, key[:]...), append(kept, entry...)
		}
	}
	run.Data = kept
	if f.end > mostRemembered*index.KeySize {
		record = record[:recordHeader]
	}
	binary.BigEndian.PutUint32(record[32:], uint32(len(record)-recordHeader))
	binary.BigEndian.PutUint32(record[36:], checksum(record, record[recordHeader:]))
	_, _ = file.WriteAt(record, f.end) // if it fails, the next load starts afresh
	relied, f.stamp, f.end = f.stamp, to, f.end+int64(len(record))
	return relied
}

// planFilters chooses the runs of s to filter, and notes the stamps that their contexts will have.
func (r *round) planFilters(s *step) {
	for context, n := range s.runOf {
		run := &s.runs[n-1]
		run.filtered = r.Repeats != "" && (run.entries >= fewestRemembered || run.stamp != ledger.Token{})
		if run.filtered {
			r.stamps[context] = s.To
		}
	}
}

func (r *round) filter(s *step, runs []index.Run) {
	r.repeats.fs, r.repeats.dir = r.FS, r.Repeats
	for _, context := range s.removed {
		_ = r.FS.Remove(r.repeats.name(context)) // most have no file
	}
	for i, run := range s.runs {
		if run.filtered {
			relied := r.repeats.apply(run.context, &runs[i], run.stamp, s.To, !run.continues)
			s.Filters = append(s.Filters, ledger.Filter{Run: uint32(i + 1), Relies: relied})
		}
	}
}
