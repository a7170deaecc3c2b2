package backlog

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// A long walk ends its spool with a manifest, so that a worker which crashes and
// starts again need not walk again. The file's last bytes are the manifest's extent.
const (
	manifestVersion = 2
	extentSize      = 16
)

func (e extent) append(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint64(dst, uint64(e.offset))
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(dst, e.size), e.sum)
}

// readExtent fails r unless the extent lies in s's file.
func (s *spool) readExtent(r *codec.Reader) (e extent) {
	if b := r.Fixed(extentSize); r.Err() == nil {
		e = extent{int64(binary.BigEndian.Uint64(b)), binary.BigEndian.Uint32(b[8:]), binary.BigEndian.Uint32(b[12:])}
	}
	if e.offset < 0 || e.offset >= s.onDisk-int64(e.size) {
		r.Fail()
	}
	return e
}

// A Basis is what a backlog depends on, besides the chain's own steps.
type Basis struct {
	// Open is the worker's policy, and Head the head that the chain follows.
	Open bool
	Head cid.Cid
}

func (b Basis) header() []byte {
	return codec.AppendBytes(codec.AppendBool([]byte{manifestVersion}, b.Open), b.Head.KeyString())
}

// WriteManifest lets a later process recover the backlog. If that fails, it only has to walk again.
func (b *Backlog) WriteManifest(basis Basis) {
	manifest := codec.AppendList(codec.AppendBytes(nil, basis.header()), b.segments, func(s Segment, dst []byte) []byte {
		return s.removals.append(s.ads.append(codec.AppendUint(dst, s.count)))
	})
	if e, err := b.spool.put(manifest); err == nil {
		b.spool.tail = e.append(b.spool.tail)
		_ = b.spool.flush()
	}
}

// Recover fills an empty backlog with what a crashed session has left of one, past a cursor.
// If that session made the chain's last step, this is what a walk would find.
func (b *Backlog) Recover(session uint64, basis Basis, cursor cid.Cid) {
	fs, dir := b.spools.folder.FS, b.spools.folder.Leftovers
	names, _ := fs.List(dir) // there may be no such folder
	slices.Sort(names)
	for _, name := range names {
		if !strings.HasPrefix(name, spoolPrefix(session)) {
			continue
		}
		if b.copyFrom(fs, fs.PathJoin(dir, name), basis, cursor) == nil && b.ads > 0 {
			b.WriteManifest(basis)
			return
		}
		b.Clear()
	}
}

// copyFrom adds what a spool holds past a cursor, or nothing if it lacks the cursor.
func (b *Backlog) copyFrom(fs vfs.FS, name string, basis Basis, cursor cid.Cid) error {
	file, err := fs.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	left, err := readManifest(file, basis.header())
	if err != nil {
		return err
	}
	for ; len(left.segments) > 0; left.segments = left.segments[1:] {
		ads, err := left.Read(left.segments[0])
		if err != nil {
			return err
		}
		i := slices.IndexFunc(ads, func(ad wire.Ad) bool { return ad.CID == cursor })
		if i < 0 {
			continue
		}
		if rest := ads[i+1:]; len(rest) > 0 {
			// Removals are looked up only in segments after the one being applied, so the first needs none.
			if err := b.Add(rest, nil); err != nil {
				return err
			}
		}
		left.head, left.segments = basis.Head, left.segments[1:]
		return b.Extend(left)
	}
	return nil
}

// readManifest returns the backlog in a spool's file, which must have a manifest with this header.
func readManifest(file vfs.File, header []byte) (*Backlog, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	s, last := &spool{left: file, onDisk: info.Size()}, make([]byte, extentSize)
	if _, err := file.ReadAt(last, max(s.onDisk-extentSize, 0)); err != nil {
		return nil, err
	}
	r := codec.NewReader(last)
	e := s.readExtent(r)
	if r.Close() != nil || e.offset+int64(e.size)+extentSize != s.onDisk {
		return nil, errors.New("the spool has no manifest")
	}
	manifest, err := s.get(e)
	if err != nil {
		return nil, err
	}
	r = codec.NewReader(manifest)
	if !slices.Equal(r.Bytes(), header) {
		return nil, errors.New("the spool is of another version, policy or head")
	}
	segments := codec.List(r, func(r *codec.Reader) Segment { return Segment{r.Uint64(), s.readExtent(r), s.readExtent(r)} })
	return &Backlog{spool: s, segments: segments}, r.Close()
}
