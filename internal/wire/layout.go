package wire

import "github.com/hushdex/hushdex/internal/index"

// Preferred returns which of a group's n replicas to ask first for a slot. If
// everyone keeps to it, each replica needs only a third of its data in memory.
// Runs of 64 slots keep what a replica reads together on its disk.
func Preferred(slot index.Slot, n int) int { return int(slot/64) % n }
