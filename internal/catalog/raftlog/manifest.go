package raftlog

import (
	"fmt"
	"hash/crc32"
	"io"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/platform/diskio"
)

// A manifestFS makes a manifest durable before Pebble reads it, since the page cache may hold an edit whose sync failed.
// It also remembers what each manifest should hold. The file alone cannot say: a bad record may be a write that a crash tore.
type manifestFS struct {
	*spaceWaitingFS
	// durable has, by name, the digest of what Pebble has read from each manifest, or has written and synced.
	durable sync.Map
	// live has the names of those that Pebble is writing. A checkpoint reads one, which must change neither it nor its digest.
	live sync.Map
}

// A digest stands for the first bytes of a file.
type digest struct {
	size int64
	sum  uint32
}

func (d *digest) Write(p []byte) (int, error) {
	*d = digest{d.size + int64(len(p)), crc32.Update(d.sum, crc32.IEEETable, p)}
	return len(p), nil
}

func (d *manifestFS) isManifest(name string) bool {
	return strings.HasPrefix(d.PathBase(name), "MANIFEST-")
}

func (d *manifestFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if _, live := d.live.Load(name); live || !d.isManifest(name) {
		return d.spaceWaitingFS.Open(name, options...)
	}
	if err := d.awaitRoom(func() error { return diskio.Settle(d.spaceWaitingFS, name) }); err != nil {
		return nil, err
	}
	file, err := d.spaceWaitingFS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return &manifestFile{File: file, files: d, name: name}, nil
}

func (d *manifestFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.spaceWaitingFS.Create(name, category)
	if err != nil || category != manifestCategory {
		return file, err
	}
	d.live.Store(name, true)
	return &manifestFile{File: file, files: d, name: name}, nil
}

func (d *manifestFS) Remove(name string) error {
	d.durable.Delete(name)
	return d.spaceWaitingFS.Remove(name)
}

// verify fails unless the disk still holds what was durable of a manifest. It returns the bytes that it read.
func (d *manifestFS) verify(name string) (int64, error) {
	stored, known := d.durable.Load(name)
	if !known {
		return 0, fmt.Errorf("the table's marker names %q, which is not its manifest", name)
	}
	disk, err := diskio.OpenReader(d.spaceWaitingFS, name)
	if err != nil {
		return 0, err
	}
	defer disk.Close()
	var got digest
	want := stored.(digest)
	if _, err = io.Copy(&got, io.NewSectionReader(disk, 0, want.size)); err == nil && got != want {
		err = fmt.Errorf("%s no longer holds what was written to it", name)
	}
	return got.size, err
}

type manifestFile struct {
	vfs.File
	files *manifestFS
	name  string
	seen  digest
}

func (f *manifestFile) Write(p []byte) (int, error) {
	return io.MultiWriter(&f.seen, f.File).Write(p) // in this order, since a vfs.File may change what it is given
}

func (f *manifestFile) Sync() error {
	err := f.File.Sync()
	if err == nil {
		f.files.durable.Store(f.name, f.seen)
	}
	return err
}

func (f *manifestFile) Close() error {
	f.files.live.Delete(f.name)
	return f.File.Close()
}

func (f *manifestFile) Read(p []byte) (int, error) {
	n, err := io.TeeReader(f.File, &f.seen).Read(p)
	f.files.durable.Store(f.name, f.seen)
	return n, err
}
