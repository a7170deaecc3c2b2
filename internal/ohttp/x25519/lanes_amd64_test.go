//go:build !purego

package x25519

import (
	"bytes"
	"math/big"
	"math/rand/v2"
	"os"
	"os/exec"
	"testing"
)

// The largest limbs that the assembly takes. Whole exchanges almost never come near them, so these tests call it directly.
func tight(size uint) uint64 {
	if lanes == ifmaLanes {
		return 1<<size + 1<<15 - 1
	}
	return 1<<size + 1<<18 - 1
}

func summand(size uint) uint64 {
	if lanes == ifmaLanes {
		return 1<<59 - 1
	}
	return tight(size)
}

func everyVectorWay(t *testing.T, test func(*testing.T)) {
	everyWay(t, func(t *testing.T) {
		if lanes == 1 {
			t.Skip("this is crypto/ecdh")
		}
		test(t)
	})
}

func limbSize(i int) uint { return limbStarts()[i/lanes+1] - limbStarts()[i/lanes] }

// extreme returns an element whose limbs are mostly at an edge. Lane 0 has the largest, and lane 1 has those or zeros.
func extreme(random *rand.Rand, bound func(size uint) uint64) (e element) {
	for i := range e {
		most, mask := bound(limbSize(i)), uint64(1)<<limbSize(i)-1
		choices := []uint64{most, 0, 1, mask - 19, mask - 18, mask, mask + 1, most - random.Uint64N(1<<16), random.Uint64N(most)}
		if lane := i % lanes; lane < 2 {
			choices = choices[:lane+1]
		}
		e[i] = choices[random.IntN(len(choices))]
	}
	return e
}

func (z *element) number(lane int) *big.Int {
	n := new(big.Int)
	for i := lane; i < len(z); i += lanes {
		n.Add(n, new(big.Int).Lsh(new(big.Int).SetUint64(z[i]), limbStarts()[i/lanes]))
	}
	return n.Mod(n, p)
}

func checkLane(t *testing.T, what string, got *element, lane int, want *big.Int) {
	t.Helper()
	for i := lane; i < len(got); i += lanes {
		if got[i] > tight(limbSize(i)) {
			t.Fatalf("limb %d of %s is %#x", i/lanes, what, got[i])
		}
	}
	if want = new(big.Int).Mod(want, p); got.number(lane).Cmp(want) != 0 || got.bytes(lane) != encode(want) {
		t.Fatalf("%s is %x, encoded as %x, and should be %x", what, got.number(lane), got.bytes(lane), want)
	}
}

func add(a, b *big.Int) *big.Int { return new(big.Int).Add(a, b) }
func sub(a, b *big.Int) *big.Int { return new(big.Int).Sub(a, b) }
func mul(a, b *big.Int) *big.Int { return new(big.Int).Mul(a, b) }

func TestArithmeticAtTheLimitsOfTheLimbs(t *testing.T) {
	everyVectorWay(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		for range 1000 {
			a, b := extreme(random, tight), extreme(random, tight)
			var product, squared element
			multiply(&product, &a, &b)
			squareTimes(&squared, &a, 1)
			one := a
			one.invert()
			multiply(&one, &one, &a)
			for lane := range lanes {
				x := a.number(lane)
				checkLane(t, "a factor", &a, lane, x)
				checkLane(t, "a product", &product, lane, mul(x, b.number(lane)))
				checkLane(t, "a square", &squared, lane, mul(x, x))
				checkLane(t, "a number times its inverse", &one, lane, big.NewInt(int64(x.Sign())))
			}
		}
	})
}

func TestNumbersAroundPAreEncodedCanonically(t *testing.T) {
	everyVectorWay(t, func(t *testing.T) {
		var e element
		for i := range e {
			e[i] = 1<<limbSize(i) - 1
		}
		e[0] -= 32
		for range 64 {
			checkLane(t, "a number near p", &e, 0, e.number(0))
			e[0]++
		}
	})
}

func TestALadderStepAtTheLimitsOfTheLimbs(t *testing.T) {
	everyVectorWay(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(3, 4))
		for range 1000 {
			before := ladderState{extreme(random, tight), extreme(random, summand), extreme(random, summand), extreme(random, summand), extreme(random, summand)}
			if random.IntN(2) == 0 { // the lowest difference
				before.x2 = element{}
			}
			after, swaps := before, [scalarBits]uint16{uint16(random.UintN(1 << MaxLanes))}
			ladder(&after, &swaps, 1)
			for lane := range lanes { // as in RFC 7748, section 5
				x1, x2, z2, x3, z3 := before.x1.number(lane), before.x2.number(lane), before.z2.number(lane), before.x3.number(lane), before.z3.number(lane)
				if swaps[0]>>lane&1 == 1 {
					x2, z2, x3, z3 = x3, z3, x2, z2
				}
				a, b, c, d := add(x2, z2), sub(x2, z2), add(x3, z3), sub(x3, z3)
				aa, bb, da, cb := mul(a, a), mul(b, b), mul(d, a), mul(c, b)
				e := sub(aa, bb)
				checkLane(t, "x1", &after.x1, lane, x1)
				checkLane(t, "x3", &after.x3, lane, mul(add(da, cb), add(da, cb)))
				checkLane(t, "z3", &after.z3, lane, mul(x1, mul(sub(da, cb), sub(da, cb))))
				checkLane(t, "x2", &after.x2, lane, mul(aa, bb))
				checkLane(t, "z2", &after.z2, lane, mul(e, add(aa, mul(big.NewInt(121665), e))))
			}
		}
	})
}

// The generator proves the bounds only of what it writes.
func TestTheAssemblyIsWhatTheGeneratorWrites(t *testing.T) {
	written, err := exec.CommandContext(t.Context(), "go", "run", "-tags", "generate", "./generate").Output()
	if err != nil || !bytes.Equal(written, must(os.ReadFile("lanes_amd64.s"))) {
		t.Fatalf("run `go generate` (%v)", err)
	}
}
