package importer

import (
	"bytes"
	"slices"
	"testing"

	"github.com/hushdex/hushdex/internal/platform/fuzzing"
)

func FuzzList(f *testing.F) {
	const id = "QmYyQSo1c1Ym7orWxLYvCrM2EmxFTANf8wXmmE7DWjhx5N"
	f.Add([]byte(`[{"AddrInfo":{"ID":"` + id + `"},"Publisher":{"ID":"` + id + `","Addrs":["/dns4/a/tcp/1/http/p2p/` + id + `","/p2p/` + id + `"]},"LastAdvertisement":{"/":"` + id + `"}}]`))
	f.Fuzz(func(t *testing.T, list []byte) {
		defer fuzzing.Bound(t, len(list))()
		providers, _ := decodeList(bytes.NewReader(list))
		if slices.ContainsFunc(providers, func(p Provider) bool { return p.ID == "" || p.Publisher == "" }) {
			t.Errorf("got %+v", providers)
		}
	})
}
