package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// The base of each kind is the copy at which the promised history starts. Expiry records it outside the copy's folder. So
// a base that has vanished is told from one that has expired, and a reader that does not know the history's length knows its start.

const baseFolder = "history/"

func baseSuffix(attachment uint64) string { return fmt.Sprintf("-%016x", attachment) }

// base returns "" if none is recorded.
func (a Archive) base(ctx context.Context, kind CopyKind, attachment uint64) (Folder, error) {
	names, err := a.list(ctx, baseFolder+string(kind))
	for _, name := range slices.Backward(names) {
		if folder, ours := strings.CutSuffix(name[len(baseFolder):], baseSuffix(attachment)); ours {
			return Folder(folder + "/"), nil
		}
	}
	return "", err
}

// moveBase records a later base, and then deletes the earlier records.
func (a Archive) moveBase(ctx context.Context, kind CopyKind, attachment uint64, to Folder) error {
	name := baseFolder + strings.TrimSuffix(string(to), "/") + baseSuffix(attachment)
	if _, err := a.put(ctx, name, body{}); err != nil && !errors.Is(err, errTaken) {
		return err
	}
	return a.deleteBefore(ctx, baseFolder+string(kind), name)
}
