package outside

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"
)

func errorOf[T any](_ T, err error) error { return err }

func TestRefusalNamesItsLimit(t *testing.T) {
	long := "z" + strings.Repeat("2", 2000)
	inline, _ := multihash.Sum(make([]byte, MaxID), multihash.IDENTITY, -1)
	http := multiaddr.StringCast("/http").Bytes()
	decoded := errors.New("it was decoded")
	for i, tc := range []struct {
		err   error
		limit string
	}{
		{errorOf(Link(long)), "512 characters"},
		{errorOf(Link(cid.NewCidV1(cid.DagCBOR, inline).String())), "256 bytes"},
		{errorOf(Peer(long)), "512 characters"},
		{errorOf(Peer(inline.B58String())), "256 bytes"},
		{errorOf(Hash(long, func(string) (int, error) { return 0, decoded })), "1024 characters"},
		{errorOf(Address("/p2p/" + long)), "1024 bytes"},
		{errorOf(BinaryAddress(bytes.Repeat(http, 513))), "1024 bytes"},
		{errorOf(BinaryAddress(bytes.Repeat(http, 300))), "1024 bytes"}, // only as text
		{errorOf(JSON([]byte(`{"\u002F" : "`+long+`"}`), func([]byte) (int, error) { return 0, decoded })), "512 characters"},
	} {
		if !errors.Is(tc.err, ErrLimit) || !strings.Contains(tc.err.Error(), tc.limit) || len(tc.err.Error()) > 200 {
			t.Errorf("case %d: %v", i, tc.err)
		}
	}
}
