// Package disktest has file systems for tests.
package disktest

import (
	"bytes"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A PageCache lets plain reads of a file differ from what its disk holds.
// It knows the reads of package diskio, which pass it, by vfs.RandomReadsOption.
type PageCache struct {
	*vfs.MemFS
	cached sync.Map
}

// Spoil changes a file on the disk. Plain reads go on showing it as it was before the first such change.
func (c *PageCache) Spoil(name string, change func(onDisk []byte)) {
	data, err := c.UnsafeGetFileDataBuffer(name)
	if err != nil {
		panic(err)
	}
	c.cached.LoadOrStore(name, slices.Clone(data))
	change(data)
}

func (c *PageCache) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.MemFS.Open(name)
	if data, ok := c.cached.Load(name); ok && err == nil && !slices.Contains(options, vfs.RandomReadsOption) {
		return cachedFile{file, bytes.NewReader(data.([]byte))}, nil
	}
	return file, err
}

type cachedFile struct {
	vfs.File
	pages *bytes.Reader
}

func (f cachedFile) Read(p []byte) (int, error)             { return f.pages.Read(p) }
func (f cachedFile) ReadAt(p []byte, at int64) (int, error) { return f.pages.ReadAt(p, at) }
