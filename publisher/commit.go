package publisher

import (
	"bytes"
	"context"
	"slices"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// commit appends some drafts that were worked out from the chain at basis. It returns errOvertaken if any of their contexts has
// changed since or, if it is given addresses, if those have. Additions to the replacements in staged do not count, since a service may
// never pause in them. Where the drafts fill such a target, they gain what has been added meanwhile.
func (c *chain) commit(ctx context.Context, basis cid.Cid, drafts []draft, addrs []string, staged ...replacement) error {
	families, filled := map[string]bool{}, map[string]bool{}
	for _, d := range drafts {
		families[familyOf(d.ContextID)] = true
		filled[string(d.ContextID)] = filled[string(d.ContextID)] || !d.IsRm
	}
	see := func(ad *fetch.Advertisement) error {
		i := slices.IndexFunc(staged, func(r replacement) bool { return familyOf(r.Temporary) == familyOf(ad.ContextID) })
		switch {
		case len(addrs) > 0 && len(ad.Addrs) > 0:
			return errOvertaken
		case !families[familyOf(ad.ContextID)]:
		case i < 0 || ad.Remove: // a new replacement has a removal too, in its notice
			return errOvertaken
		case bytes.Equal(ad.ContextID, staged[i].Temporary) && filled[string(staged[i].Target)]:
			drafts = append(drafts, addition(staged[i].Target, ad.Entries, ad.Metadata, nil))
		}
		return nil
	}
	return c.submit(ctx, &write{basis: basis, see: see, sign: func(e *extension) error {
		_, err := c.extend(e, drafts, addrs)
		return err
	}})
}
