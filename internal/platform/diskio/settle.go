package diskio

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Settle makes durable all that reads of a file give, and passes over what they refuse. A sync alone does
// not. After one has failed, Linux keeps the pages that it could not write, marks them clean, and lets every later
// sync succeed, in any process. So Settle compares the page cache with the disk, and writes again what differs.
func Settle(fs vfs.FS, name string) error {
	cached, err := fs.Open(name)
	if err != nil {
		return err
	}
	defer cached.Close()
	disk, err := OpenReader(fs, name)
	if err != nil {
		return err
	}
	defer disk.Close()
	size := disk.info.Size()
	shown, stored := make([]byte, min(size, readAhead)), make([]byte, min(size, readAhead))
	for offset := int64(0); offset < size; offset += readAhead {
		n, err := cached.ReadAt(shown, offset)
		if Classify(err) == Unreadable { // one refusal says little
			n, err = cached.ReadAt(shown, offset)
		}
		if err != nil && !errors.Is(err, io.EOF) && Classify(err) != Unreadable {
			return err
		}
		same := func() bool {
			_, err := disk.ReadAt(stored[:n], offset)
			return err == nil && bytes.Equal(shown[:n], stored[:n])
		}
		if same() {
			continue
		}
		if err := rewrite(fs, name, shown[:n], offset); err != nil {
			return err
		}
		if disk.window = disk.window[:0]; !same() {
			return fmt.Errorf("the disk does not keep what is written to %s: %w", name, syscall.EIO)
		}
	}
	return cached.SyncData()
}

func rewrite(fs vfs.FS, name string, data []byte, offset int64) error {
	file, err := fs.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(bytes.Clone(data), offset) // a vfs.File may change what it is given
	return errors.Join(err, file.SyncData(), file.Close())
}
