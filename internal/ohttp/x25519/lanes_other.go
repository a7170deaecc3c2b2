//go:build !amd64 || purego

package x25519

var vectorized = false

func scalarMult(_, _ *[MaxLanes][Size]byte) [MaxLanes][Size]byte {
	panic("x25519: this build has no vector code")
}
