//go:build !cgo

package raftlog

// OffHeap returns how much of a Config.CacheSize is outside Go's heap. Without cgo, Pebble keeps its blocks on the heap, which leaves the filters.
func OffHeap(cacheSize int64) int64 { return Config{CacheSize: cacheSize}.filterSize() }
