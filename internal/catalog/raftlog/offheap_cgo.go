//go:build cgo

package raftlog

// OffHeap returns how much of a Config.CacheSize is outside Go's heap. With cgo, Pebble's blocks are, and filters always are.
func OffHeap(cacheSize int64) int64 { return cacheSize }
