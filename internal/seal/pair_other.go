//go:build !amd64 || purego

package seal

func appendCompact[H ~[]byte](dst []byte, e EntrySealer, hashes []H) []byte {
	return appendEach(dst, e, hashes)
}
