package filestore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/wal"
)

const (
	manifestName  = "MANIFEST"
	manifestDraft = "MANIFEST.new"
	magic         = "hushdex store\n"
	// formatVersion covers the manifest and every file that it names. Version 3 has no small contexts, and lists dead
	// records in the manifest. Version 2 also has no salts, which read as 0, and version 1 has every class 0 as well.
	formatVersion = 4
	inlineVersion = 4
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

	overridesPut   uint64
	overridesSince index.Position
	livenessFiles  []fileInfo
	checkpoint     int
	livenessTail   []byte
}

type partInfo struct {
	fileInfo
	live  index.Spans
	count uint64
}

type recordInfo struct {
	fileInfo
	lastOverride uint64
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
			m.records = append(m.records, recordInfo{p.fileInfo, p.lastOverride})
		}
	}
	m.overridesPut, m.overridesSince = l.overridesPut, l.overridesSince
	m.checkpoint, m.livenessTail = l.livenessLog.checkpoint, l.livenessLog.tail
	for _, f := range l.livenessLog.files {
		m.livenessFiles = append(m.livenessFiles, f.fileInfo)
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
	b = codec.AppendList(b, m.records, func(p recordInfo, b []byte) []byte { return codec.AppendUint(p.append(b), p.lastOverride) })
	b = codec.AppendUint(codec.AppendUint(codec.AppendBool(b, m.state.Copying), m.overridesPut), m.overridesSince)
	b = codec.AppendCount(codec.AppendList(b, m.livenessFiles, fileInfo.append), m.checkpoint)
	b = codec.AppendBytes(b, m.livenessTail)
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
		f := readFileInfo(r, version)
		if version >= inlineVersion {
			return recordInfo{f, r.Uint64()}
		}
		m.livenessTail = appendDead(m.livenessTail, f.number, readGenerations(r, nil))
		return recordInfo{fileInfo: f}
	})
	if version >= inlineVersion {
		m.state.Copying, m.overridesPut, m.overridesSince = r.Bool(), r.Uint64(), codec.Uint[index.Position](r)
		m.livenessFiles = codec.List(r, func(r *codec.Reader) fileInfo { return readFileInfo(r, version) })
		m.checkpoint, m.livenessTail = int(codec.Uint[uint16](r)), r.Bytes()
	}
	if r.Close() != nil || m.checkpoint > len(m.livenessFiles) {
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
	if errors.Is(asDamage(err), errDamaged) {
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
