package publisher

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ipfs/go-cid"
)

const headsFile = "heads"

// noteHeads lists a new head for Repair, after the one before, whose run may not have got to that. If it fails, Repair goes further back.
func (f *folder) noteHeads(before, head cid.Cid) {
	line := "\n" + head.String()
	if before.Defined() {
		line = "\n" + before.String() + line
	}
	if file, err := os.OpenFile(filepath.Join(f.dir, headsFile), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600); err == nil {
		_, _ = file.WriteString(line)
		_ = file.Close()
	}
}

// listedHeads returns those that noteHeads has listed, oldest first. A crash or a copy may have cut the list anywhere.
func (c *chain) listedHeads() (heads []cid.Cid, err error) {
	list, err := os.ReadFile(filepath.Join(c.dir, headsFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for text := range strings.FieldsSeq(string(list)) {
		if id, err := cid.Decode(text); err == nil {
			heads = append(heads, id)
		}
	}
	return heads, nil
}

// Repair mends a folder that was copied during a run, and so has a head without its block. The chain goes back to the last
// head that the folder holds or, if it lists none, to the longest chain, unless two are as long. It refuses a chain with a gap,
// and starts a new chain only if the folder holds none.
// It returns the head that was given up, if any. Packs need no repair, since they save a head with its block.
func (c *chain) Repair() (lost cid.Cid, err error) {
	if t, packed, err := c.tip(); err != nil || packed || !t.head.Defined() || c.Has(t.head) {
		return cid.Undef, err
	}
	lock, err := c.lock(context.Background())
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
		if ad.Previous.Defined() && !c.Has(ad.Previous) {
			return cid.Undef, fmt.Errorf("%s lacks its newest advertisement, and %s too: restore that file, or move the folder's chain away to start a new one", c.dir, ad.Previous)
		}
		next[ad.Previous] = append(next[ad.Previous], id)
	}
	// A chain does not end in a block without its entries, or in that of a refused run, which earlier releases keep.
	unfit := func(id cid.Cid) bool {
		if len(next[id]) > 0 {
			return false
		}
		ad, err := c.advertisement(id)
		return err != nil || flaws(ad) != nil || ad.Entries.Defined() && !c.Has(ad.Entries)
	}
	var ends []cid.Cid
	for level := slices.DeleteFunc(next[cid.Undef], unfit); len(level) > 0; level = slices.DeleteFunc(level, unfit) {
		ends, level = level, nil
		for _, id := range ends {
			level = append(level, next[id]...)
		}
	}
	// A run that is killed may leave an advertisement that never was the head.
	heads, err := c.listedHeads()
	if err != nil {
		return cid.Undef, err
	}
	for _, id := range slices.Backward(heads) {
		if c.Has(id) && !unfit(id) {
			return lost, c.setHead(id)
		}
	}
	switch {
	case len(ends) == 0:
		if err := os.RemoveAll(filepath.Join(c.dir, headsFile)); err != nil {
			return cid.Undef, err
		}
		return lost, os.Remove(c.headPath())
	case len(ends) == 1 && len(heads) == 0:
		return lost, c.setHead(ends[0])
	}
	return cid.Undef, fmt.Errorf("%s names advertisement %s, which the folder lacks, and the chain could end in any of %s: restore that file, or write the right one there", c.headPath(), lost, ends)
}

// Check returns an error if the folder lacks an advertisement of the chain, or the start of entries that are live.
func (c *chain) Check() error {
	t, err := c.tailAfter(cid.Undef)
	if err != nil {
		return err
	}
	for id, ads := range t.live {
		for _, ad := range ads {
			if _, err := c.get(ad.Entries); ad.Entries.Defined() && err != nil {
				return fmt.Errorf("%s lacks block %s of context %q: restore it, or --replace the context: %w", c.dir, ad.Entries, id, err)
			}
		}
	}
	return nil
}
