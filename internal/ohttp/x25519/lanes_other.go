//go:build !amd64 || purego

package x25519

var lanes = possibleLanes()[0]

func possibleLanes() []int { return []int{1} }

func scalarMult(_, _ *[MaxLanes][Size]byte) [MaxLanes][Size]byte {
	panic("x25519: this build has no vector code")
}
