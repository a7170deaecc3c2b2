package signature

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/binary"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"filippo.io/edwards25519"
)

// A libraryTable is a table of the library's own points.
type libraryTable struct {
	table
	points []edwards25519.Point
}

func newLibraryTable(p *edwards25519.Point, digitBits, stride int) *libraryTable {
	t := &libraryTable{table: table{digitBits: digitBits, stride: stride}}
	half, unit := 1<<(digitBits-1), new(edwards25519.Point).Set(p)
	t.points = make([]edwards25519.Point, (t.digits()+stride-1)/stride*half)
	for row := t.points; len(row) > 0; row = row[half:] {
		row[0].Set(unit)
		for j := 1; j < half; j++ {
			row[j].Add(&row[j-1], unit)
		}
		unit.Set(&row[half-1])
		for range digitBits*(stride-1) + 1 {
			unit.Double(unit)
		}
	}
	return t
}

func (t *libraryTable) addMultiple(sum *edwards25519.Point, scalar *edwards25519.Scalar) {
	var padded [34]byte
	copy(padded[:], scalar.Bytes())
	var room [scalarBits]int8
	digits, radix, carry := room[:t.digits()], 1<<t.digitBits, 0
	for i := range digits {
		at := i * t.digitBits
		digit := carry + int(binary.LittleEndian.Uint16(padded[at/8:])>>(at%8))&(radix-1)
		carry = (digit + radix/2) >> t.digitBits
		digits[i] = int8(digit - carry*radix)
	}
	for place := t.stride - 1; place >= 0; place-- {
		for i, row := place, t.points; i < len(digits); i, row = i+t.stride, row[radix/2:] {
			if digit := int(digits[i]); digit > 0 {
				sum.Add(sum, &row[digit-1])
			} else if digit < 0 {
				sum.Subtract(sum, &row[-digit-1])
			}
		}
		for range min(place, 1) * t.digitBits {
			sum.Double(sum)
		}
	}
}

func BenchmarkAgainstLibrary(b *testing.B) {
	cpu := func() float64 {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1000
	}
	const n = 2048
	base := newLibraryTable(edwards25519.NewGeneratorPoint(), baseDigitBits, 1)
	for _, keys := range []int{64, n} {
		var v Verifier
		var public, signatures, messages [n][]byte
		tables := map[[32]byte]*libraryTable{}
		for i := range n {
			private := ed25519.NewKeyFromSeed(scalarOf(fmt.Append(nil, i%keys)).Bytes())
			messages[i] = fmt.Appendf(nil, "%70d", i)
			public[i], signatures[i] = private[32:], ed25519.Sign(private, messages[i])
			p, _ := new(edwards25519.Point).SetBytes(public[i])
			tables[[32]byte(public[i])] = newLibraryTable(p.Negate(p), keyDigitBits, keyStride)
			for range tableAfter + 1 {
				v.use([32]byte(public[i]))
			}
		}
		ways := map[string]func(key, message, signature []byte) bool{
			"standard": func(key, message, signature []byte) bool { return ed25519.Verify(key, message, signature) },
			"own":      func(key, message, signature []byte) bool { return v.Verify([32]byte(key), message, signature) },
			"library": func(key, message, signature []byte) bool {
				s, _ := edwards25519.NewScalar().SetCanonicalBytes(signature[32:])
				digest := sha512.Sum512(slices.Concat(signature[:32], key, message))
				k, _ := edwards25519.NewScalar().SetUniformBytes(digest[:])
				r := edwards25519.NewIdentityPoint()
				tables[[32]byte(key)].addMultiple(r, k)
				base.addMultiple(r, s)
				return bytes.Equal(signature[:32], r.Bytes())
			},
		}
		b.Run(fmt.Sprint(keys), func(b *testing.B) {
			spent := map[string]float64{}
			for b.Loop() {
				for name, verify := range ways {
					start := cpu()
					for i := range n {
						if !verify(public[i], messages[i], signatures[i]) {
							b.Fatal(name, " refuses a good signature")
						}
					}
					spent[name] += cpu() - start
				}
			}
			for name, total := range spent {
				b.ReportMetric(total/n/float64(b.N), name+"-µs")
			}
		})
	}
}
