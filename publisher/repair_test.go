package publisher

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"
	cidlink "github.com/ipld/go-ipld-prime/linking/cid"
)

// headless returns a chain of three advertisements whose head names a fourth.
func headless(t *testing.T) (c *chain, added []Receipt) {
	c = open(t.TempDir())
	for i := range 3 {
		added = append(added, must(c.appendOne(t.Context(), adding(i+1))))
	}
	must(0, c.setHead(cid.NewCidV1(cid.DagJSON, hashOf(0))))
	return c, added
}

// putAdvertisement leaves a block behind, as a run that was cut short does. It does so even if it returns an error.
func (c *chain) putAdvertisement(ad *draft) (cid.Cid, error) {
	b, err := c.sign(ad)
	must(0, c.put(b))
	return b.id, err
}

func TestRepairLeavesOutARefusedBlockThatAnEarlierReleaseKept(t *testing.T) {
	c, added := headless(t)
	must(0, os.Remove(filepath.Join(c.dir, headsFile)))
	ad := removal([]byte("context"))
	ad.Provider, ad.Addresses, ad.PreviousID = c.ID.String(), []string{"/ip4/0.0.0.0/tcp/1"}, cidlink.Link{Cid: added[2].Ads[0]}
	if id, err := c.putAdvertisement(&ad); err == nil || !c.Has(id) {
		t.Fatalf("no refused block was left: %v", err)
	}
	if _, err := c.Repair(); err != nil || must(c.Head()) != added[2].Ads[0] {
		t.Errorf("the head is %s: %v", must(c.Head()), err)
	}
}

func TestRepairLeavesOutTheBlockOfARunThatWasKilled(t *testing.T) {
	c, added := headless(t)
	ad := removal([]byte("context"))
	ad.Provider, ad.PreviousID = c.ID.String(), cidlink.Link{Cid: added[2].Ads[0]}
	must(c.putAdvertisement(&ad))
	if _, err := c.Repair(); err != nil || must(c.Head()) != added[2].Ads[0] {
		t.Errorf("the head is %s: %v", must(c.Head()), err)
	}
}

func TestRepairCutsNoChainAtAGap(t *testing.T) {
	c, added := headless(t)
	must(0, os.Remove(filepath.Join(c.dir, added[1].Ads[0].String())))
	before := must(c.Head())
	if _, err := c.Repair(); err == nil || !strings.Contains(err.Error(), added[1].Ads[0].String()) || must(c.Head()) != before {
		t.Errorf("without an advertisement: %v", err)
	}
	c, added = headless(t)
	must(0, os.Remove(filepath.Join(c.dir, added[1].Chunks[0].String())))
	if _, err := c.Repair(); err != nil || must(c.Head()) != added[2].Ads[0] {
		t.Errorf("without entries, the head is %s: %v", must(c.Head()), err)
	}
}

func TestARefusedRunLeavesNoAdvertisement(t *testing.T) {
	c := open(t.TempDir())
	_, err := c.appendOne(t.Context(), Change{ContextID: []byte("context"), Remove: true, Addrs: []string{"/ip4/0.0.0.0/tcp/1"}})
	if left := must(filepath.Glob(filepath.Join(c.dir, "bagu*"))); err == nil || len(left) > 0 {
		t.Errorf("left %v: %v", left, err)
	}
}

func TestRepairStartsNoChainAgainThatTheFolderHolds(t *testing.T) {
	c, added := headless(t)
	must(0, os.WriteFile(filepath.Join(c.dir, headsFile), nil, 0o600))
	if _, err := c.Repair(); err != nil || must(c.Head()) != added[2].Ads[0] {
		t.Errorf("with an empty list of heads, the head is %s: %v", must(c.Head()), err)
	}
	c, added = headless(t)
	lost := must(c.Head())
	must(0, os.WriteFile(filepath.Join(c.dir, headsFile), []byte(lost.String()), 0o600))
	if _, err := c.Repair(); err == nil || !strings.Contains(err.Error(), added[2].Ads[0].String()) || must(c.Head()) != lost {
		t.Errorf("with a list of heads that it lacks, the head is %s: %v", must(c.Head()), err)
	}
}
