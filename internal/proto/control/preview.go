package control

import (
	"fmt"

	"github.com/hushdex/hushdex/internal/index"
)

// A Preview is what a command would make of the shard map. Its sizes are estimates from the nodes' reports.
type Preview struct {
	// Effect is what the command would print.
	Effect string `json:"effect"`
	// Refusal says why the data would not fit, or is empty.
	Refusal string `json:"refusal,omitempty"`
	// CopyBytes is the sum over all nodes.
	CopyBytes uint64         `json:"copy_bytes"`
	Groups    []GroupPreview `json:"groups"`
}

// A GroupPreview describes one group as it would be once the data has moved.
type GroupPreview struct {
	ID    index.GroupID `json:"id"`
	Nodes []string      `json:"nodes"`
	// SlotsNow is how many it owns before, and Slots after. A group that is left with none is dissolved.
	SlotsNow int `json:"slots_now"`
	Slots    int `json:"slots"`
	// CopyBytes is the sum over its nodes. StoredBytes is what each would hold.
	CopyBytes   uint64 `json:"copy_bytes"`
	StoredBytes uint64 `json:"stored_bytes"`
	// CapacityBytes is that of its smallest node, or 0 if that is not known.
	CapacityBytes uint64 `json:"capacity_bytes"`
}

// FormatBytes writes a size for operators.
func FormatBytes(bytes uint64) string {
	size, unit := float64(bytes)/(1<<20), 0
	units := [...]string{"MiB", "GiB", "TiB", "PiB"}
	for ; size >= 1024 && unit < len(units)-1; unit++ {
		size /= 1024
	}
	return fmt.Sprintf("%.1f %s", size, units[unit])
}
