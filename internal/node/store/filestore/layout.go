package filestore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/wal"
)

// Aliases are kept as entries of a second tree: the hash of the alias, the
// generation and no value. So they take no memory, and die as entries do.
const (
	entryTree = iota
	aliasTree
	treeCount
)

// A summary is what a state keeps in memory about everything but its entries.
type summary struct {
	state     store.State
	providers radix[index.ProviderNumber, providerRecord]
	contexts  contextTable
	tags      tagTable
	hidden    []index.ProviderNumber // in order
	// removals counts the generations removed since Open.
	removals uint64
	// lastProvider is at or past the number of every provider.
	lastProvider    index.ProviderNumber
	contextHistory  history[index.Generation]
	providerHistory history[index.ProviderNumber]
}

type providerRecord struct {
	index.Provider
	// changed is as in a locator.
	changed index.Position
}

// A layout is a durable state: what the manifest describes. It never changes once saved.
type layout struct {
	summary
	fileSets [treeCount]*fileSet
	records  []recordPart // by place
}

func emptyLayout() *layout {
	return &layout{fileSets: [treeCount]*fileSet{newFileSet(nil), newFileSet(nil)}, records: make([]recordPart, 1)}
}

func (l *layout) clone() *layout {
	return &layout{l.summary, l.fileSets, slices.Clone(l.records)}
}

func (l *layout) files() (files []*file) {
	for _, s := range l.fileSets {
		for _, p := range s.parts {
			files = append(files, &p.file)
		}
	}
	for _, p := range l.records {
		if p.recordFile != nil {
			files = append(files, &p.file)
		}
	}
	return files
}

// partOf returns the part that has f, and its tree.
func (l *layout) partOf(f *file) (p part, tree int, found bool) {
	for tree, fileSet := range l.fileSets {
		if i := slices.IndexFunc(fileSet.parts, func(p part) bool { return &p.file == f }); i >= 0 {
			return fileSet.parts[i], tree, true
		}
	}
	return part{}, 0, false
}

const (
	manifestName  = "MANIFEST"
	manifestDraft = "MANIFEST.new"
	magic         = "hushdex store\n"
	// formatVersion covers the manifest and every file that it names. Version 2 is version 3 without
	// salts, which read as 0, and version 1 is version 2 with every class 0.
	formatVersion = 3
	saltedVersion = 3
)

var errManifest = &store.CorruptError{File: manifestName}

// A manifest is a layout with its files named but not open.
type manifest struct {
	// version is that of a manifest that was read. One is always written in the newest.
	version    uint64
	lastNumber fileNumber
	state      store.State
	providers  []index.Provider
	parts      [treeCount][]partInfo
	records    []recordInfo
}

type partInfo struct {
	fileInfo
	live  index.Spans
	count uint64
}

type recordInfo struct {
	fileInfo
	dead []index.Generation
}

func (l *layout) manifest(last fileNumber) *manifest {
	m := &manifest{lastNumber: last, state: l.state, providers: l.Providers()}
	for i, s := range l.fileSets {
		for _, p := range s.parts {
			m.parts[i] = append(m.parts[i], partInfo{p.fileInfo, p.live, p.count})
		}
	}
	for _, p := range l.records {
		if p.recordFile != nil {
			m.records = append(m.records, recordInfo{p.fileInfo, p.dead})
		}
	}
	return m
}

func (f fileInfo) append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendUint(codec.AppendUint(codec.AppendUint(b, f.number), f.body), f.size), f.indexChecksum)
	return binary.BigEndian.AppendUint32(b, f.salt) // of one size, so that chance cannot change what a simulation does
}

func readFileInfo(r *codec.Reader, version uint64) fileInfo {
	f := fileInfo{codec.Uint[fileNumber](r), codec.Uint[uint32](r), codec.Uint[uint32](r), codec.Uint[uint32](r), 0}
	if version >= saltedVersion {
		var salt [4]byte
		copy(salt[:], r.Fixed(len(salt)))
		f.salt = binary.BigEndian.Uint32(salt[:])
	}
	if f.body >= f.size {
		r.Fail()
	}
	return f
}

func (m *manifest) encode() []byte {
	b := codec.AppendUint(append(make([]byte, checksumSize), magic...), uint8(formatVersion))
	b = codec.AppendBytes(codec.AppendUint(codec.AppendUint(b, m.lastNumber), m.state.Position), m.state.Note)
	b = codec.AppendList(b, m.providers, index.Provider.Append)
	for _, parts := range m.parts {
		b = codec.AppendList(b, parts, func(p partInfo, b []byte) []byte { return codec.AppendUint(p.live.Append(p.append(b)), p.count) })
	}
	b = codec.AppendList(b, m.records, func(p recordInfo, b []byte) []byte {
		previous := index.Generation(0)
		return codec.AppendList(p.append(b), p.dead, func(g index.Generation, b []byte) []byte {
			b, previous = codec.AppendUint(b, g-previous), g
			return b
		})
	})
	putChecksum(0, b)
	return b
}

func decodeManifest(b []byte) (*manifest, error) {
	if !checksumMatches(0, b) || !bytes.HasPrefix(b[checksumSize:], []byte(magic)) {
		return nil, errManifest
	}
	r := codec.NewReader(b[checksumSize+len(magic):])
	version := r.Uint64()
	if version < 1 || version > formatVersion {
		return nil, fmt.Errorf("the store has format %d, and this program reads formats 1 to %d", version, formatVersion)
	}
	m := &manifest{version: version, lastNumber: codec.Uint[fileNumber](r), state: store.State{Position: codec.Uint[index.Position](r), Note: r.Bytes()}}
	m.providers = codec.List(r, index.ReadProvider)
	for i := range m.parts {
		m.parts[i] = codec.List(r, func(r *codec.Reader) partInfo {
			return partInfo{readFileInfo(r, version), index.ReadSpans(r), r.Uint64()}
		})
	}
	m.records = codec.List(r, func(r *codec.Reader) recordInfo {
		g := index.Generation(0)
		return recordInfo{readFileInfo(r, version), codec.List(r, func(r *codec.Reader) index.Generation {
			g += codec.Uint[index.Generation](r)
			return g
		})}
	})
	if r.Close() != nil {
		return nil, errManifest
	}
	return m, nil
}

func (d *folder) readManifest() (*manifest, error) {
	var b []byte
	f, err := d.fs.Open(d.path(manifestName))
	if err == nil {
		b, err = io.ReadAll(f)
		err = errors.Join(err, f.Close())
	}
	if errors.Is(classify(err), errDamaged) {
		return nil, fmt.Errorf("%w: %w", errManifest, err)
	} else if err != nil {
		return nil, err
	}
	return decodeManifest(b)
}

// writeManifest replaces the manifest. If it fails and reports ambiguous, a crash may
// leave either the old one or the new.
func (d *folder) writeManifest(l *layout) (ambiguous bool, err error) {
	f, err := d.fs.Create(d.path(manifestDraft), vfs.WriteCategoryUnspecified)
	if err != nil {
		return false, err
	}
	_, err = f.Write(l.manifest(fileNumber(d.lastNumber.Load())).encode())
	// The names of new files must be durable before a manifest that needs them can be.
	if err := errors.Join(err, f.Sync(), f.Close(), wal.SyncDir(d.fs, d.dir)); err != nil {
		return false, err
	}
	if err := d.fs.Rename(d.path(manifestDraft), d.path(manifestName)); err != nil {
		return true, err
	}
	return true, wal.SyncDir(d.fs, d.dir)
}

// load opens the files that a manifest names.
func (s *fileStore) load(m *manifest) (_ *layout, err error) {
	l, e := emptyLayout(), new(edit)
	var opened []*file
	defer func() {
		if err != nil {
			err = errors.Join(err, closeAll(opened))
		}
	}()
	l.state, l.contextHistory.complete = m.state, m.state.Position
	for _, p := range m.providers {
		l.providers.set(e, p.Number, providerRecord{Provider: p})
		l.lastProvider = p.Number
		l.setHidden(p.Number, p.Hidden)
	}
	l.tags.hide(e, l.hidden)
	for i, infos := range m.parts {
		var parts []part
		for _, info := range infos {
			f, err := s.openEntries(info.fileInfo, nil)
			if err != nil {
				return nil, err
			}
			opened, parts = append(opened, &f.file), append(parts, part{f, info.live, info.count})
			if f.lost && i == aliasTree {
				return nil, f.explain(f.lostBy, nil)
			}
		}
		l.fileSets[i] = newFileSet(parts)
	}
	for _, info := range m.records {
		f, list, err := s.openRecords(info.fileInfo, unsaved)
		if err != nil {
			return nil, err
		}
		opened = append(opened, &f.file)
		p := recordPart{f, info.dead, f.body}
		list = p.living(list)
		place, err := l.admit(f)
		if err != nil {
			return nil, err
		}
		for _, record := range list {
			record.place, p.deadBytes = place, p.deadBytes-record.size
			l.contexts.set(e, record.generation, record.locator)
			l.tags.set(e, record.generation, record.tag())
		}
		l.records[place] = p
	}
	return l, nil
}

func closeAll(files []*file) (err error) {
	for _, f := range files {
		err = errors.Join(err, f.close())
	}
	return err
}
