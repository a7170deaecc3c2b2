package publish

import (
	"fmt"
	"os"

	"github.com/ipfs/go-cid"
)

// Repair mends a folder that was copied during a run, and so has a head without its block. The chain
// goes back to the longest that the folder holds whole. It returns the head that was given up, if any.
func (c *Chain) Repair() (lost cid.Cid, err error) {
	if head, err := c.Head(); err != nil || !head.Defined() || c.Has(head) {
		return cid.Undef, err
	}
	lock, err := c.lock()
	if err != nil {
		return cid.Undef, err
	}
	defer lock.Close()
	if lost, err = c.Head(); err != nil || !lost.Defined() || c.Has(lost) {
		return cid.Undef, err
	}
	files, err := os.ReadDir(c.dir)
	if err != nil {
		return cid.Undef, err
	}
	next := map[cid.Cid][]cid.Cid{}
	for _, file := range files {
		id, err := cid.Decode(file.Name())
		if err != nil || id.Type() != cid.DagJSON {
			continue
		}
		ad, err := c.advertisement(id)
		if err != nil {
			return cid.Undef, err
		}
		if !ad.Entries.Defined() || c.Has(ad.Entries) {
			next[ad.Previous] = append(next[ad.Previous], id)
		}
	}
	head := cid.Undef
	for queue := next[cid.Undef]; len(queue) > 0; queue = append(queue[1:], next[head]...) {
		head = queue[0]
	}
	if !head.Defined() {
		return lost, os.Remove(c.headPath())
	}
	return lost, c.setHead(head)
}

// Check returns an error if the folder lacks an advertisement of the chain, or the start of entries that are live.
func (c *Chain) Check() error {
	t, err := c.tailAfter(cid.Undef)
	if err != nil {
		return err
	}
	for id, ads := range t.live {
		for _, ad := range ads {
			if ad.Entries.Defined() && !c.Has(ad.Entries) {
				return fmt.Errorf("%s lacks block %s of context %q: restore it, or --replace the context", c.dir, ad.Entries, id)
			}
		}
	}
	return nil
}
