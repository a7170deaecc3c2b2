package chain

import (
	"errors"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

func TestAChainOfTheWholeQuotaFitsItsSpool(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := func(n int) []byte {
		data := make([]byte, n)
		_, _ = source.Read(data)
		return data
	}
	for kind, size := range map[string]struct{ contextID, metadata, addrs int }{"usual": {36, 75, 100}, "largest": {64, 1024, 4096}} {
		p := newWorld(t).publisher("p")
		p.add("c", "m", 1)
		p.sync() // which reads the quota
		var ads wire.Ads
		for i, addrs := 0, []string{string(random(size.addrs))}; i*(400+size.metadata+size.addrs) < segmentBytes && i < segmentAds; i++ {
			ads = append(ads, wire.Ad{
				CID: name(i + 1), Previous: name(i), Entries: name("entries", i), Provider: p.id, Signer: p.id,
				ContextID: random(size.contextID), Metadata: random(size.metadata), Addrs: addrs,
			})
		}
		b := backlog{spool: p.follower.newSpool()}
		if err := b.add(ads, nil); err != nil {
			t.Fatal(err)
		}
		each := int64(b.segments[0].ads.size) / int64(len(ads))
		t.Logf("the %s advertisement takes %d bytes", kind, each)
		b.spool.onDisk, b.spool.tail = each*int64(wire.DefaultQuota.Ads), nil
		if err := b.add(ads[:1], nil); err != nil {
			t.Errorf("the last of the %s advertisements: %v", kind, err)
		}
		p.follower.mostAds = 1000
		if err := b.add(ads[:1], nil); err == nil || !strings.Contains(err.Error(), "limit of 8 GiB") {
			t.Errorf("under a lower quota: %v", err)
		}
		p.follower.mostAds = math.MaxUint64
		if err := b.add(ads[:1], nil); err != nil {
			t.Errorf("under the highest quota: %v", err)
		}
	}
}

func TestEndlessChainsLeaveRoomOnTheWorkersDisk(t *testing.T) {
	const size, piece = 64 << 20, 2 * spoolMemory
	disk := &smallDisk{FS: vfs.NewMem(), free: size}
	f := &Follower{Config: Config{FS: disk}}
	for _, share := range []float64{2. / 3, 2. / 9, 2. / 27} {
		s := f.newSpool()
		for {
			if _, err := s.put(make([]byte, piece)); errors.Is(err, errDisk) {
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
