package publisher

import (
	"bytes"
	"context"
	"slices"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// commit appends some drafts that were worked out from the chain at basis. It leaves out those of each family that has changed since,
// and returns the others. It returns errOvertaken if none is left or, if it is given addresses, if those have changed. Additions to the
// replacements in staged do not count, since a service may never pause in them. Where the drafts fill such a target, they gain what has been added meanwhile.
func (c *chain) commit(ctx context.Context, basis cid.Cid, drafts []draft, addrs []string, staged ...replacement) ([]draft, error) {
	drafts = slices.Clone(drafts)
	families, filled := map[string]bool{}, map[string]bool{}
	for _, d := range drafts {
		families[familyOf(d.ContextID)] = true
		filled[string(d.ContextID)] = filled[string(d.ContextID)] || !d.IsRm
	}
	see := func(ad *fetch.Advertisement) error {
		family := familyOf(ad.ContextID)
		i := slices.IndexFunc(staged, func(r replacement) bool { return familyOf(r.Temporary) == family })
		switch {
		case len(addrs) > 0 && len(ad.Addrs) > 0:
			return errOvertaken
		case !families[family]:
		case i < 0 || ad.Remove: // a new replacement has a removal too, in its notice
			delete(families, family)
			if drafts = slices.DeleteFunc(drafts, func(d draft) bool { return familyOf(d.ContextID) == family }); len(drafts) == 0 {
				return errOvertaken
			}
		case bytes.Equal(ad.ContextID, staged[i].Temporary) && filled[string(staged[i].Target)]:
			drafts = append(drafts, addition(staged[i].Target, ad.Entries, ad.Metadata, nil))
		}
		return nil
	}
	err := c.submit(ctx, &write{basis: basis, see: see, sign: func(e *extension) error {
		_, err := c.extend(e, drafts, addrs)
		return err
	}})
	if err != nil {
		return nil, err
	}
	return drafts, nil
}
