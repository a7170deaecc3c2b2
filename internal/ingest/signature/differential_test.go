package signature

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"runtime"
	"slices"
	"sync"
	"testing"

	"filippo.io/edwards25519"
)

func scalarOf(parts ...[]byte) *edwards25519.Scalar {
	digest := sha512.Sum512(slices.Concat(parts...))
	s, _ := edwards25519.NewScalar().SetUniformBytes(digest[:])
	return s
}

// smallOrder has the eight points whose order divides 8, beginning with the identity.
var smallOrder = func() (points [8]edwards25519.Point) {
	encoded, _ := hex.DecodeString("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")
	generator, _ := new(edwards25519.Point).SetBytes(encoded)
	points[0].Set(edwards25519.NewIdentityPoint())
	for i := 1; i < len(points); i++ {
		points[i].Add(&points[i-1], generator)
	}
	return points
}()

// oddEncodings returns those of the points of small order, and all whose y is not reduced, each with both signs. Some are no point.
func oddEncodings() (encodings [][]byte) {
	for i := range smallOrder[:5] { // the others are their negations
		encodings = append(encodings, smallOrder[i].Bytes())
	}
	for low := 0xed; low <= 0xff; low++ {
		encodings = append(encodings, slices.Concat([]byte{byte(low)}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f}))
	}
	for _, encoding := range encodings {
		encodings = append(encodings, slices.Concat(encoding[:31], []byte{encoding[31] ^ 0x80}))
	}
	return encodings
}

// With an S of zero, a signature passes only if R is the canonical encoding of a multiple of the key.
func TestEveryPairOfOddEncodings(t *testing.T) {
	var v Verifier
	keysPassed := map[string]bool{}
	for _, key := range oddEncodings() {
		for _, r := range oddEncodings() {
			for message := range byte(4) {
				if agree(t, &v, key, []byte{message}, slices.Concat(r, make([]byte, 32))) {
					keysPassed[string(key)] = true
				}
			}
		}
	}
	if len(keysPassed) != 14 {
		t.Errorf("%d keys pass, but the points of small order have 14 encodings", len(keysPassed))
	}
}

func TestSMustBeReduced(t *testing.T) {
	var v Verifier
	private := ed25519.NewKeyFromSeed(make([]byte, 32))
	signature := ed25519.Sign(private, nil)
	order, _ := hex.DecodeString("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010")
	for added := range 15 {
		if agree(t, &v, private[32:], nil, signature) != (added == 0) {
			t.Errorf("S plus %d times the order is misjudged", added)
		}
		carry := 0
		for i, b := range order {
			carry += int(signature[32+i]) + int(b)
			signature[32+i], carry = byte(carry), carry>>8
		}
	}
}

func TestEveryByteInEveryPlace(t *testing.T) {
	p := new(edwards25519.Point).ScalarBaseMult(scalarOf())
	p.Add(p, &smallOrder[1])
	tables := []*table{newTable(p, keyWidth), newTable(p, baseWidth)}
	unit := new(edwards25519.Point).Set(p)
	for place := range 32 {
		want, encoded := edwards25519.NewIdentityPoint(), make([]byte, 32)
		for value := range 256 {
			encoded[place] = byte(value)
			s, err := edwards25519.NewScalar().SetCanonicalBytes(encoded)
			if err != nil {
				break
			}
			for _, table := range tables {
				got := setSum(new(edwards25519.Point), table.times(s))
				if !bytes.Equal(got.Bytes(), want.Bytes()) {
					t.Fatalf("a width of %d gives a wrong multiple for %x", table.width, encoded)
				}
			}
			want.Add(want, unit)
		}
		unit = want
	}
}

// Each scalar has one choice of signs in a column whose teeth are all below the group's order.
func TestEverySumOfBothTables(t *testing.T) {
	p := new(edwards25519.Point).ScalarBaseMult(scalarOf())
	p.Add(p, &smallOrder[1])
	tables := []*table{newTable(p, keyWidth), newTable(p, baseWidth)}
	for signs := range 1 << teeth {
		encoded, column := [32]byte{byte(signs % 3 % 2)}, signs%9
		for tooth := range teeth {
			bit := tooth*spacing + column + 1
			encoded[bit/8] |= byte(signs>>tooth&1) << (bit % 8)
		}
		s, _ := edwards25519.NewScalar().SetCanonicalBytes(encoded[:])
		want := new(edwards25519.Point).VarTimeDoubleScalarBaseMult(s, p, edwards25519.NewScalar())
		for _, table := range tables {
			if m := table.times(s); int(m.columns[column]) != signs || setSum(new(edwards25519.Point), m).Equal(want) != 1 {
				t.Fatalf("a width of %d gives a wrong multiple for %x", table.width, encoded)
			}
		}
	}
}

func TestVerdictsHoldWhileKeysAreForgotten(t *testing.T) {
	var v Verifier
	var group sync.WaitGroup
	for seed := range byte(6) {
		group.Go(func() {
			private := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed / 2}, 32)) // so two goroutines share each key
			signature := ed25519.Sign(private, nil)
			for i := range 100 {
				if !v.Verify([32]byte(private[32:]), nil, signature) || v.Verify([32]byte(private[32:]), []byte{0}, signature) {
					t.Error("a good signature fails, or a bad one passes")
				}
				for j := range 100 {
					v.use([32]byte{seed, byte(i), byte(j)})
				}
			}
		})
	}
	group.Wait()
}

func TestTablesStayWithinTheirMemory(t *testing.T) {
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	var v Verifier
	key, before := edwards25519.NewGeneratorPoint(), heap()
	for range mostKeys + mostKeys/8 {
		encoded := [32]byte(key.Add(key, key).Bytes())
		for range tableAfter + 1 {
			v.use(encoded)
		}
	}
	if mib := float64(heap()-before) / (1 << 20); len(v.keys) != mostKeys || mib < 40 || mib > 42 {
		t.Errorf("%d keys take %.1f MiB", len(v.keys), mib)
	} else {
		t.Logf("%.1f MiB", mib)
	}
}

// FuzzVerify signs with a key and an R that may each have a part of small order, and then changes what mask says.
// Arbitrary bytes alone would never pass, and so could not show that a good signature is refused.
func FuzzVerify(f *testing.F) {
	for torsion := range byte(64) {
		f.Add([]byte{torsion}, torsion, []byte{})
	}
	f.Add([]byte{}, byte(0xc0), []byte{1})
	var v Verifier
	f.Fuzz(func(t *testing.T, message []byte, torsion byte, mask []byte) {
		secret, nonce := scalarOf(message), scalarOf(message, []byte{0})
		if torsion&0x40 != 0 {
			secret = edwards25519.NewScalar()
		}
		if torsion&0x80 != 0 {
			nonce = edwards25519.NewScalar()
		}
		key, r := new(edwards25519.Point).ScalarBaseMult(secret), new(edwards25519.Point).ScalarBaseMult(nonce)
		key.Add(key, &smallOrder[torsion&7])
		r.Add(r, &smallOrder[torsion>>3&7])
		s := edwards25519.NewScalar().MultiplyAdd(scalarOf(r.Bytes(), key.Bytes(), message), secret, nonce)
		all := slices.Concat(key.Bytes(), r.Bytes(), s.Bytes())
		if passed := agree(t, &v, all[:32], message, all[32:]); !passed && torsion&0x3f == 0 {
			t.Fatal("a good signature fails")
		}
		for i := range min(len(mask), len(all)) {
			all[i] ^= mask[i]
		}
		agree(t, &v, all[:32], message, all[32:])
	})
}
