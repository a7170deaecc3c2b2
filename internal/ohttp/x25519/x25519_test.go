package x25519

import (
	"bytes"
	"crypto/ecdh"
	"encoding/hex"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

var p = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func fromHex(s string) [Size]byte { return [Size]byte(must(hex.DecodeString(s))) }

func encode(n *big.Int) (b [Size]byte) {
	slices.Reverse(n.FillBytes(b[:]))
	return b
}

func exchange(scalar, peer [Size]byte) Exchange {
	return Exchange{Private: must(ecdh.X25519().NewPrivateKey(scalar[:])), Peer: peer}
}

func randomBytes(random *rand.ChaCha8) (b [Size]byte) {
	_, _ = random.Read(b[:])
	return b
}

// everyWay runs a test with each code that this processor can run.
func everyWay[T interface{ Run(string, func(T)) bool }](t T, test func(T)) {
	defer func(usual int) { lanes = usual }(lanes)
	for _, lanes = range possibleLanes() {
		t.Run(fmt.Sprint("lanes=", lanes), test)
	}
}

func checkAgainstStandard(t *testing.T, exchanges []Exchange) {
	t.Helper()
	for i := range exchanges {
		exchanges[i].Secret = Secret{1}
	}
	Complete(exchanges)
	for i, x := range exchanges {
		want, err := x.Private.ECDH(must(ecdh.X25519().NewPublicKey(x.Peer[:])))
		if x.Secret.Valid() != (err == nil) || err == nil && !bytes.Equal(x.Secret[:], want) {
			t.Fatalf("%d of %d: %x times %x is %x, and should be %x (%v)", i, len(exchanges), x.Private.Bytes(), x.Peer, x.Secret, want, err)
		}
	}
}

// These are from RFC 7748, sections 5.2 and 6.1.
func TestTheVectorsOfTheRFC(t *testing.T) {
	const alice, bob = "77076d0a7318a57d3c16c17251b26645df4c2f87ebc0992ab177fba51db92c2a", "5dab087e624a8a4b79e17f8b83800ee66f3bb1292618b6fd1c2f8b27ff88e0eb"
	const alicePublic, bobPublic = "8520f0098930a754748b7ddcb43ef75a0dbf3a0d26381af4eba4a98eaa9b4e6a", "de9edb7d7b7dc1b4d35b61c2ece435373f8343c85b78674dadfc7e146f882b4f"
	const shared = "4a5d9d5ba4ce2de1728e3bf480350f25e07e21c947d19e3376f09b3c1e161742"
	base := hex.EncodeToString(basePoint[:])
	vectors := [][3]string{
		{
			"a546e36bf0527c9d3b16154b82465edd62144c0ac1fc5a18506a2244ba449ac4", "e6db6867583030db3594c1a424b15f7c726624ec26b3353b10a903a6d0ab1c4c",
			"c3da55379de9c6908e94ea4df28d084f32eccf03491c71f754b4075577a28552",
		},
		{
			"4b66e9d4d1b4673c5ad22691957d6af5c11b6421e0ea01d42ca4169e7918ba0d", "e5210f12786811d3f4b7959d0538ae2c31dbe7106fc03c3efc4cd549c715a493",
			"95cbde9476e8907d7aade45cb4b873f88b595a68799fa152e6f8f7647aac7957",
		},
		{alice, base, alicePublic}, {bob, base, bobPublic}, {alice, bobPublic, shared}, {bob, alicePublic, shared},
	}
	everyWay(t, func(t *testing.T) {
		for _, v := range vectors {
			exchanges := slices.Repeat([]Exchange{exchange(fromHex(v[0]), fromHex(v[1]))}, MaxLanes)
			Complete(exchanges)
			for lane, x := range exchanges {
				if x.Secret != fromHex(v[2]) {
					t.Errorf("lane %d has %x for %s", lane, x.Secret, v[2])
				}
			}
		}
		k, u := basePoint, basePoint
		for range 1000 {
			x := slices.Repeat([]Exchange{exchange(k, u)}, min(lanes, 2))
			Complete(x)
			k, u = x[0].Secret, k
		}
		if k != fromHex("684cf59ba83309552800ef566f2f4d3c1c3887c49360e3875f2eb94d99532c51") {
			t.Errorf("1,000 iterations give %x", k)
		}
	})
}

// lowOrder returns every encoding of the points whose order divides 8, on the curve and on its twist.
func lowOrder() (points [][Size]byte) {
	points = append(points,
		fromHex("e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800"),
		fromHex("5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157"),
		[Size]byte{0}, [Size]byte{1})
	for offset := range int64(3) {
		points = append(points, encode(new(big.Int).Add(p, big.NewInt(offset-1))))
	}
	return withTopBit(points)
}

func withTopBit(points [][Size]byte) [][Size]byte {
	for _, point := range points {
		point[Size-1] |= 0x80
		points = append(points, point)
	}
	return points
}

// edges returns the numbers around 0, around p, and around each limb's edge, and all whose limbs are empty or full.
func edges() (points [][Size]byte) {
	for offset := range int64(40) {
		points = append(points, [Size]byte{byte(offset)}, encode(new(big.Int).Add(p, big.NewInt(offset-21))))
	}
	for limb := range uint(9) {
		for offset := range int64(3) {
			points = append(points, encode(new(big.Int).Add(new(big.Int).Lsh(big.NewInt(1), (51*(limb+1)+1)/2), big.NewInt(offset-1))))
		}
	}
	for full := range 32 {
		n := new(big.Int)
		for bit := range 255 {
			n.SetBit(n, bit, uint(full>>(bit/51)&1))
		}
		points = append(points, encode(n))
	}
	return withTopBit(points)
}

func TestAPointOfLowOrderSpoilsOnlyItsOwnExchange(t *testing.T) {
	everyWay(t, func(t *testing.T) {
		random := rand.NewChaCha8([32]byte{1})
		exchanges := make([]Exchange, MaxLanes)
		for _, point := range lowOrder() {
			for lane := range Lanes() {
				for i := range exchanges {
					exchanges[i] = exchange(randomBytes(random), randomBytes(random))
				}
				exchanges[lane].Peer = point
				if checkAgainstStandard(t, exchanges); exchanges[lane].Secret.Valid() {
					t.Fatalf("%x is accepted", point)
				}
			}
			for _, e := range AppendEphemerals(nil, point) {
				if e.Secret.Valid() {
					t.Fatalf("%x is accepted as a recipient", point)
				}
			}
		}
	})
}

func TestEdgeCasesAgreeWithTheStandardLibrary(t *testing.T) {
	repeated := func(b byte) [Size]byte { return [Size]byte(bytes.Repeat([]byte{b}, Size)) }
	var exchanges []Exchange
	for _, scalar := range [][Size]byte{{}, {8}, repeated(0xff), repeated(0xaa), repeated(0x55)} {
		x := exchange(scalar, basePoint)
		for _, x.Peer = range edges() {
			exchanges = append(exchanges, x)
		}
	}
	everyWay(t, func(t *testing.T) { checkAgainstStandard(t, exchanges) })
}

func TestBatchesOfEverySizeAgreeWithTheStandardLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{2})
	for size := range 5 * MaxLanes {
		exchanges := make([]Exchange, size)
		for i := range exchanges {
			exchanges[i] = exchange(randomBytes(random), randomBytes(random))
		}
		everyWay(t, func(t *testing.T) { checkAgainstStandard(t, exchanges) })
	}
}

func TestEphemeralsAreNewAndThePeerFindsTheirSecrets(t *testing.T) {
	everyWay(t, func(t *testing.T) {
		peer := exchange([Size]byte{3: 7}, basePoint).Private
		var made []Ephemeral
		for len(made) < 20 {
			made = AppendEphemerals(made, [Size]byte(peer.PublicKey().Bytes()))
		}
		seen := map[[Size]byte]bool{}
		for _, e := range made {
			if seen[e.Public] || !bytes.Equal(e.Secret[:], must(peer.ECDH(must(ecdh.X25519().NewPublicKey(e.Public[:]))))) {
				t.Fatalf("%x is repeated, or has the wrong secret", e.Public)
			}
			seen[e.Public] = true
		}
	})
}

func FuzzAgainstTheStandardLibrary(f *testing.F) {
	for _, point := range lowOrder() {
		f.Add(slices.Concat(point[:], point[:], point[:], basePoint[:]))
	}
	f.Add(bytes.Repeat([]byte{0xff}, 2*Size*(MaxLanes+1)))
	f.Fuzz(func(t *testing.T, data []byte) {
		var exchanges []Exchange
		for ; len(data) >= 2*Size && len(exchanges) <= MaxLanes; data = data[2*Size:] {
			exchanges = append(exchanges, exchange([Size]byte(data), [Size]byte(data[Size:])))
		}
		everyWay(t, func(t *testing.T) { checkAgainstStandard(t, exchanges) })
	})
}

// BenchmarkBatch times one full batch.
func BenchmarkBatch(b *testing.B) {
	everyWay(b, func(b *testing.B) {
		exchanges := slices.Repeat([]Exchange{exchange([Size]byte{3: 7}, basePoint)}, lanes)
		b.ReportAllocs()
		for b.Loop() {
			Complete(exchanges)
		}
	})
}
