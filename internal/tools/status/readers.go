package status

import (
	"fmt"

	"github.com/hushdex/hushdex/internal/proto/control"
)

// UnprovenFloors warns of floors that the cluster may be unable to keep.
func UnprovenFloors(readers control.ReadersStatus) []string {
	if readers.Floors() <= readers.Peak {
		return nil
	}
	return []string{fmt.Sprintf("Readers' floors add up to %d lookups a second, and the most that this cluster has been seen to answer is %d. "+
		"Try it at that rate, or lower the floors with `hushdex reader set`.", readers.Floors(), readers.Peak)}
}
