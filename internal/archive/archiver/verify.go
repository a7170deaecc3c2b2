package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

// VerifyQueue is for jobs that read much of the archive.
const VerifyQueue loop.Queue = "verify the archive"

// Verify reads all that a restore of the catalog would, and checks that this has all that was published.
// If it finds damage, the table is copied again.
func (a *Archiver) Verify(done func(archive.Verified, error)) {
	var verified archive.Verified
	written, published := a.progress.Tail.Number, a.position.Published
	a.Work(VerifyQueue, func(ctx context.Context, store archive.Archive) error {
		tail, err := store.Tail(ctx)
		switch {
		case err != nil:
			return err
		case tail.Attachment != a.cfg.Attachment.ID || tail.Writer != a.cfg.Attachment.Writer || tail.Detached():
			return fmt.Errorf("the archive ends in %s, which is not of this catalog's log", tail.Name())
		case tail.Number < written || tail.Through() < published:
			return tail.NextIsMissing()
		}
		verified, err = store.Verify(ctx, archive.TableCopy, tail)
		store.NoteDamage(ctx, verified.Copy.Folder, err)
		return cmp.Or(err, store.CheckKey(ctx, a.cfg.Credential))
	}, func(err error) {
		if archive.IsDamage(err) || errors.Is(err, archive.ErrNoCopy) {
			a.replaceTable(err)
		}
		done(verified, err)
	})
}
