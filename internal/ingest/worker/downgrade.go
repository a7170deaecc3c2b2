package worker

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// An earlier release that is restored from its own backup knows of no order since. Of all that it reads, only the workers'
// folders outlast that restore. Its worker exits unless it can make a folder of this name, and without a worker the index
// does not open. So once there has been an order, this is a file that says why.
const formerKeysDir = "keys"

const downgradeNotice = `This file keeps earlier releases of Hushdex from starting in this folder.

Keys or policy, such as takedowns, have been changed since the upgrade. An earlier
release does not know of that: it would serve what was taken down, and accept retired keys.

To go back all the same, first save "hushdex content list", "hushdex provider list" and the
pin with the newer program. Then delete this file, and repeat the orders before
"hushdex catalog open". Release 1f2b03a cannot deny content at all.
`

// MoveKeyFiles takes over the key files that an earlier release has left in dir, and returns the KeysDir there.
func MoveKeyFiles(files vfs.FS, dir string) (string, error) {
	former, keys := files.PathJoin(dir, formerKeysDir), files.PathJoin(dir, "key-files")
	switch info, err := files.Stat(former); {
	case errors.Is(err, fs.ErrNotExist), err == nil && !info.IsDir():
		return keys, nil
	case err != nil:
		return "", err
	}
	if err := files.RemoveAll(keys); err != nil { // The earlier release has run since those were written.
		return "", err
	}
	return keys, files.Rename(former, keys)
}

// barEarlierReleases writes the notice beside the memo.
func (w *Worker) barEarlierReleases() error {
	return w.replaceFile(w.FS.PathJoin(w.FS.PathDir(w.MemoFile), formerKeysDir), []byte(downgradeNotice))
}
