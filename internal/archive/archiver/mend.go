package archiver

import (
	"cmp"
	"context"

	"github.com/hushdex/hushdex/internal/archive"
)

// fillGap writes the segment that some damage names again, from the catalog's log. If it cannot, the error says why.
func (c Config) fillGap(ctx context.Context, at Position, damage error) (archive.Gap, error) {
	gap, err := c.Archive.FindGap(ctx, c.Attachment, damage)
	if err != nil {
		return gap, err
	}
	if err := cmp.Or(c.checkHistory(gap.Before, at), c.checkHistory(gap.After, at)); err != nil {
		return gap, err
	}
	if err = c.Archive.Fill(ctx, gap, c.read); err == nil {
		c.Log.Warn("wrote a part of the archived log again", "because", damage)
	}
	return gap, err
}

// mendLog fills the gap that an error names, if it names one, and all later gaps. It reports whether it has filled any.
// What it cannot fill stays damaged, and is reported as such.
func (c Config) mendLog(ctx context.Context, at Position, err error) (mended bool) {
	for archive.IsDamage(err) {
		gap, fillErr := c.fillGap(ctx, at, err)
		if fillErr != nil {
			break
		}
		mended, err = true, c.Archive.VerifyLogAfter(ctx, gap)
	}
	return mended
}
