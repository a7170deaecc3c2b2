package chain

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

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

// manifestHeader holds what a backlog depends on besides the chain's own steps.
func (r *round) manifestHeader() []byte {
	return codec.AppendBytes(codec.AppendBool([]byte{manifestVersion}, r.Open), r.progress.Head.KeyString())
}

// writeManifest writes the backlog's manifest. If that fails, the next process only has to walk again.
func (r *round) writeManifest() {
	s := r.backlog.spool
	manifest := codec.AppendList(codec.AppendBytes(nil, r.manifestHeader()), r.backlog.segments, func(s segment, dst []byte) []byte {
		return s.removals.append(s.ads.append(codec.AppendUint(dst, s.count)))
	})
	if e, err := s.put(manifest); err == nil {
		s.tail = e.append(s.tail)
		_ = s.flush()
	}
}

// recoverBacklog takes over the backlog of the follower that made the chain's last step, if
// that left one. Nothing else has moved the chain since, so it is what a walk would find.
func (r *round) recoverBacklog() {
	if r.chain.Lag <= segmentAds || r.chain.Provisional {
		return
	}
	names, _ := r.FS.List(r.Leftovers) // there may be no such folder
	slices.Sort(names)
	for _, name := range names {
		if !strings.HasPrefix(name, spoolPrefix(r.chain.Token.Session)) {
			continue
		}
		r.backlog = backlog{head: r.progress.Head, spool: r.newSpool()}
		if r.copyBacklog(r.FS.PathJoin(r.Leftovers, name)) == nil && r.backlog.ads > 0 {
			r.writeManifest()
			return
		}
		r.backlog.clear()
	}
}

// copyBacklog adds to the backlog what a spool holds past the chain's cursor, or nothing if it lacks the cursor.
func (r *round) copyBacklog(name string) error {
	file, err := r.FS.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	left, err := readManifest(file, r.manifestHeader())
	if err != nil {
		return err
	}
	for ; len(left.segments) > 0; left.segments = left.segments[1:] {
		ads, err := left.read(left.segments[0])
		if err != nil {
			return err
		}
		i := slices.IndexFunc(ads, func(ad wire.Ad) bool { return ad.CID == r.chain.Cursor })
		if i < 0 {
			continue
		}
		if rest := ads[i+1:]; len(rest) > 0 {
			// Removals are looked up only in segments after the one being applied, so the first needs none.
			if err := r.backlog.add(rest, nil); err != nil {
				return err
			}
		}
		left.head, left.segments = r.backlog.head, left.segments[1:]
		return r.backlog.extend(left)
	}
	return nil
}

// readManifest returns the backlog in a spool's file, which must have a manifest with this header.
func readManifest(file vfs.File, header []byte) (*backlog, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	s, last := &spool{file: file, onDisk: info.Size()}, make([]byte, extentSize)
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
	segments := codec.List(r, func(r *codec.Reader) segment { return segment{r.Uint64(), s.readExtent(r), s.readExtent(r)} })
	return &backlog{spool: s, segments: segments}, r.Close()
}
