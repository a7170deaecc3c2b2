package signature

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

// agree checks a signature with the key's table, and returns the verdict if crypto/ed25519 has the same.
func agree(t *testing.T, v *Verifier, key, message, signature []byte) bool {
	t.Helper()
	for range tableAfter {
		v.use([32]byte(key))
	}
	got := v.Verify([32]byte(key), message, signature)
	if got != ed25519.Verify(key, message, signature) {
		t.Fatalf("key %x, message %x and signature %x give %v", key, message, signature, got)
	}
	return got
}

func TestOnlyAnUnchangedSignaturePasses(t *testing.T) {
	var v Verifier
	random := rand.NewChaCha8([32]byte{})
	for i := range 256 { // which changes each of the 1,024 bits once
		message := make([]byte, 32)
		_, _ = random.Read(message)
		private := ed25519.NewKeyFromSeed(message)
		all := slices.Concat([]byte(private[32:]), message, ed25519.Sign(private, message))
		if !agree(t, &v, all[:32], all[32:64], all[64:]) || agree(t, &v, all[:32], all[32:64], all[65:]) {
			t.Fatal("a good signature fails, or a short one passes")
		}
		for bit := 4 * i; bit < 4*i+4; bit++ {
			changed := bytes.Clone(all)
			if changed[bit/8] ^= 1 << (bit % 8); agree(t, &v, changed[:32], changed[32:64], changed[64:]) {
				t.Fatalf("it passes with bit %d changed", bit)
			}
		}
	}
	for i := range 2 * mostKeys {
		v.use([32]byte{byte(i), byte(i >> 8)})
	}
	if len(v.keys) > mostKeys {
		t.Errorf("%d keys are kept", len(v.keys))
	}
}

// Libraries differ on keys and signatures with a part of small order, and on encodings that are not canonical.
func TestOddPointsAreJudgedAsByTheStandardLibrary(t *testing.T) {
	var v Verifier
	order8 := &smallOrder[1]
	secret, nonce, passed := scalarOf(), scalarOf(order8.Bytes()), 0
	key, r := new(edwards25519.Point).ScalarBaseMult(secret), new(edwards25519.Point).ScalarBaseMult(nonce)
	for i := range 256 {
		if key.Add(key, order8); i%8 == 0 {
			r.Add(r, order8)
		}
		message := []byte{byte(i)}
		s := edwards25519.NewScalar().MultiplyAdd(scalarOf(r.Bytes(), key.Bytes(), message), secret, nonce)
		if agree(t, &v, key.Bytes(), message, slices.Concat(r.Bytes(), s.Bytes())) {
			passed++
		}
	}
	if passed < 16 || passed > 48 {
		t.Errorf("%d of 256 pass, where one in eight should", passed)
	}
	identity, unreduced := edwards25519.NewIdentityPoint().Bytes(), slices.Concat([]byte{0xee}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f})
	order, _ := hex.DecodeString("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010")
	if zero := make([]byte, 32); !agree(t, &v, unreduced, nil, slices.Concat(identity, zero)) ||
		agree(t, &v, identity, nil, slices.Concat(unreduced, zero)) || agree(t, &v, identity, nil, slices.Concat(identity, order)) {
		t.Error("an encoding that is not canonical is misjudged")
	}
}

func TestTablesMultiplyAsTheLibraryDoes(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	draw := func() *edwards25519.Scalar {
		var wide [64]byte
		_, _ = random.Read(wide[:])
		s, _ := edwards25519.NewScalar().SetUniformBytes(wide[:])
		return s
	}
	scalars := []*edwards25519.Scalar{edwards25519.NewScalar()}
	for _, pattern := range []byte{0x00, 0x77, 0x7f, 0x80, 0x88, 0xff} { // which give long runs of one sign
		s, _ := edwards25519.NewScalar().SetCanonicalBytes(slices.Concat([]byte{pattern | 1}, bytes.Repeat([]byte{pattern}, 30), []byte{pattern & 0x0f}))
		scalars = append(scalars, s, edwards25519.NewScalar().Negate(s))
	}
	for range 100 {
		scalars = append(scalars, draw())
	}
	p := new(edwards25519.Point).ScalarBaseMult(draw())
	for _, table := range []*table{newTable(p, keyWidth), newTable(p, baseWidth)} {
		for _, s := range scalars {
			got := setSum(new(edwards25519.Point), table.times(s))
			if !bytes.Equal(got.Bytes(), new(edwards25519.Point).ScalarMult(s, p).Bytes()) {
				t.Fatalf("a width of %d gives a wrong multiple for %x", table.width, s.Bytes())
			}
		}
	}
}

func BenchmarkVerify(b *testing.B) {
	var v Verifier
	private, message := ed25519.NewKeyFromSeed(make([]byte, 32)), make([]byte, 70)
	signature := ed25519.Sign(private, message)
	b.Run("standard", func(b *testing.B) {
		for b.Loop() {
			ed25519.Verify([]byte(private[32:]), message, signature)
		}
	})
	b.Run("making a table", func(b *testing.B) {
		for b.Loop() {
			newTable(edwards25519.NewGeneratorPoint(), keyWidth)
		}
	})
	b.Run("table", func(b *testing.B) {
		for b.Loop() {
			v.Verify([32]byte(private[32:]), message, signature)
		}
	})
}
