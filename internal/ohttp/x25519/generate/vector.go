//go:build generate

package main

import (
	"fmt"
	"log"
	"math/bits"
	"slices"
)

func emit(format string, args ...any) { fmt.Printf("\t"+format+"\n", args...) }

func require(ok bool, what string) {
	if !ok {
		log.Panic("cannot prove that ", what)
	}
}

// A vector holds one limb of each lane, between least and most. Its name is that of a register, or an address.
// Only the last argument of an instruction may be in memory.
type vector struct {
	name        string
	least, most uint64
}

func (v vector) String() string { return v.name }

// unused has the names of the free registers.
var unused []string

func allocate() vector {
	require(len(unused) > 0, "there are enough registers")
	v := vector{name: unused[0]}
	unused = unused[1:]
	return v
}

func free(registers ...vector) {
	for _, r := range registers {
		require(!slices.Contains(unused, r.name), "a register is freed only once")
		unused = append(unused, r.name)
	}
}

// wide reports whether a register is of AVX-512, whose instructions name the size of a lane.
func (v vector) wide() bool { return v.name[0] == 'Z' }

func (v vector) mnemonic(narrow, suffix string) string {
	if v.wide() {
		return narrow + suffix
	}
	return narrow
}

func load(from vector) vector {
	r := allocate()
	emit("%s %v, %v", r.mnemonic("VMOVDQU", "64"), from, r)
	r.least, r.most = from.least, from.most
	return r
}

// store frees r.
func store(to, r vector) {
	require(r.least >= to.least && r.most <= to.most, "a limb fits its place")
	emit("%s %v, %v", r.mnemonic("VMOVDQU", "64"), r, to)
	free(r)
}

// Instructions. Each changes only its receiver.

func constant(value uint64) vector {
	r := allocate()
	emit("MOVQ $%#x, AX", value)
	emit("VMOVQ AX, X%s", r.name[1:])
	emit("VPBROADCASTQ X%s, %v", r.name[1:], r)
	r.least, r.most = value, value
	return r
}

func zero() vector {
	r := allocate()
	emit("%s %v, %v, %v", r.mnemonic("VPXOR", "Q"), r, r, r)
	return r
}

func sum(a, b uint64) uint64 {
	total, carry := bits.Add64(a, b, 0)
	require(carry == 0, "a sum fits 64 bits")
	return total
}

func (v *vector) add(a, b vector) {
	emit("VPADDQ %v, %v, %v", b, a, v)
	v.least, v.most = a.least+b.least, sum(a.most, b.most)
}

func (v *vector) subtract(a, b vector) {
	require(a.least >= b.most, "a difference is not negative")
	emit("VPSUBQ %v, %v, %v", b, a, v)
	v.least, v.most = a.least-b.most, a.most-b.least
}

func (v *vector) shiftLeft(a vector, n int) {
	require(bits.Len64(a.most)+n <= 64, "a shift loses no bits")
	emit("VPSLLQ $%d, %v, %v", n, a, v)
	v.least, v.most = a.least<<n, a.most<<n
}

func (v *vector) shiftRight(a vector, n int) {
	emit("VPSRLQ $%d, %v, %v", n, a, v)
	v.least, v.most = a.least>>n, a.most>>n
}

func (v *vector) and(a, b vector) {
	emit("%s %v, %v, %v", v.mnemonic("VPAND", "Q"), b, a, v)
	v.least, v.most = 0, min(a.most, b.most)
}

// addTimes19 frees excess, which stands 255 bits above to. 2^255 is 19 modulo p, and 19 is 1 + 2 + 16.
func addTimes19(to *vector, excess vector) {
	sixteen := allocate()
	sixteen.shiftLeft(excess, 4)
	to.add(*to, excess)
	excess.add(excess, excess)
	excess.add(excess, sixteen)
	to.add(*to, excess)
	free(excess, sixteen)
}
