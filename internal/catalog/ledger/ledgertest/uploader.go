package ledgertest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/seal"
)

// An Uploader sends one advertisement in each step.
type Uploader struct {
	*Catalog
	T     *testing.T
	Steps int
}

// NewUploader returns one with a new catalog, whose rules have these tiers and a refresh of three rows a step.
func NewUploader(t *testing.T, format index.Format, tiers ...wire.SmallTier) *Uploader {
	u, rules := &Uploader{Catalog: New(t, format), T: t}, wire.NewestRules()
	rules.SmallTiers, rules.RefreshRows = tiers, 3
	u.Adopt(rules)
	return u
}

// Advertise gives a context the hashes from first up to end, if any, and returns what nodes were sent.
func (u *Uploader) Advertise(context string, first, end int, edits ...func(*wire.Op)) string {
	op, keys := Add(u.Steps, context), []index.Key{}
	for i := first; i < end; i++ {
		keys = append(keys, seal.ContentHash(Name(i).Hash()).Second().Key())
	}
	slices.SortFunc(keys, index.Key.Compare)
	run := index.Run{ValueSize: 1}
	for _, k := range keys {
		run.Data = append(append(run.Data, k[:]...), 1)
	}
	if op.Ad.Entries = cid.Undef; len(keys) > 0 {
		op.Ad.Entries, op.Run, op.Hashes = Name(fmt.Sprint("entries", u.Steps)), 1, uint64(len(keys))
	}
	for _, edit := range edits {
		edit(&op)
	}
	step := Advance(uint64(u.Steps), op)
	step.Sealing = wire.Fingerprint(u.Sealer())
	if _, err := u.Client(auth.Ingest).Send(time.Unix(1e9, 0), step, run)(u.T.Context()); err != nil {
		u.T.Fatal(err)
	}
	u.Steps++
	return u.Sent()
}

// Sent describes what the last step has sent nodes.
func (u *Uploader) Sent() string {
	c := u.LastChange()
	return strings.TrimSpace(strings.Repeat("record ", len(c.Contexts)) + strings.Repeat("small ", len(slices.Collect(c.Small.All()))) +
		strings.Repeat("inline ", len(c.Inline)) + strings.Repeat("removed ", len(c.Removed)))
}

// Status returns the limit of small contexts.
func (u *Uploader) Status() wire.SmallStatus {
	status, err := u.Client(auth.Admin).SmallStatus(u.T.Context())
	if err != nil {
		u.T.Fatal(err)
	}
	return status
}
