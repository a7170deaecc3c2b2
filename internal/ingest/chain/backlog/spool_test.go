package backlog

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
)

func name(parts ...any) cid.Cid {
	hash, _ := multihash.Sum(fmt.Append(nil, parts...), multihash.SHA2_256, -1)
	return cid.NewCidV1(cid.DagJSON, hash)
}

func TestAChainOfTheWholeQuotaFitsItsSpool(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := func(n int) []byte {
		data := make([]byte, n)
		_, _ = source.Read(data)
		return data
	}
	for kind, size := range map[string]struct{ contextID, metadata, addrs int }{"usual": {36, 75, 100}, "largest": {64, 1024, 4096}} {
		provider, spools, folder := peer.ID(name("p").Hash()), &Spools{}, Folder{FS: vfs.NewMem()}
		spools.Configure(folder, 1, wire.DefaultQuota.Ads)
		var ads wire.Ads
		for i, addrs := 0, []string{string(random(size.addrs))}; i*(400+size.metadata+size.addrs) < SegmentBytes && i < SegmentAds; i++ {
			ads = append(ads, wire.Ad{
				CID: name(i + 1), Previous: name(i), Entries: name("entries", i), Provider: provider, Signer: provider,
				ContextID: random(size.contextID), Metadata: random(size.metadata), Addrs: addrs,
			})
		}
		b := New(spools)
		if err := b.Add(ads, nil); err != nil {
			t.Fatal(err)
		}
		each := int64(b.segments[0].ads.size) / int64(len(ads))
		t.Logf("the %s advertisement takes %d bytes", kind, each)
		b.spool.onDisk, b.spool.tail = each*int64(wire.DefaultQuota.Ads), nil
		if err := b.Add(ads[:1], nil); err != nil {
			t.Errorf("the last of the %s advertisements: %v", kind, err)
		}
		spools.Configure(folder, 1, 1000)
		if err := b.Add(ads[:1], nil); err == nil || !strings.Contains(err.Error(), "limit of 8 GiB") {
			t.Errorf("under a lower quota: %v", err)
		}
		spools.Configure(folder, 1, math.MaxUint64)
		if err := b.Add(ads[:1], nil); err != nil {
			t.Errorf("under the highest quota: %v", err)
		}
	}
}

type smallDisk struct {
	vfs.FS
	free uint64
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.free}, nil
}

func TestEndlessChainsLeaveRoomOnTheWorkersDisk(t *testing.T) {
	const size, piece = 64 << 20, 2 * spoolMemory
	disk := &smallDisk{FS: vfs.NewMem(), free: size}
	spools := &Spools{folder: Folder{FS: disk}}
	for _, share := range []float64{2. / 3, 2. / 9, 2. / 27} {
		s := spools.newSpool()
		for {
			if _, err := s.put(make([]byte, piece)); errors.Is(err, round.ErrDisk) {
				break
			} else if disk.free -= piece; err != nil || disk.free == 0 {
				t.Fatalf("the disk has %d bytes left: %v", disk.free, err)
			}
		}
		if got := float64(s.onDisk) / size; math.Abs(got-share) > 0.01 {
			t.Errorf("a spool takes %.2f of the disk, want %.2f", got, share)
		}
	}
}

func FuzzInventory(f *testing.F) {
	header := []byte("header")
	f.Add([]byte("\x06header\x01\x01" + string(extent{size: 4}.append(extent{size: 4}.append(nil)))))
	f.Fuzz(func(t *testing.T, manifest []byte) {
		s := &spool{limit: new(Spools).Limit}
		e, _ := s.put(manifest[:min(len(manifest), spoolMemory)])
		for _, data := range [][]byte{manifest, e.append(s.tail)} {
			file, _ := vfs.NewMem().Create("spool", vfs.WriteCategoryUnspecified) // in memory, neither can fail
			_, _ = file.Write(slices.Clone(data))
			left, err := readManifest(file, header)
			for i := 0; err == nil && i < len(left.segments); i++ {
				if _, err := left.Read(left.segments[i]); err != nil {
					t.Log(err)
				}
			}
		}
	})
}
