package fetch

import (
	"crypto/sha256"
	"fmt"

	"github.com/hushdex/hushdex/internal/index"
)

// ReplacementPrefix starts the ID of a context that holds content while `hushdex publish` replaces another.
const ReplacementPrefix = index.TemporaryPrefix

// Replacement returns what the ID of each such context starts with, for one that is replaced. No content has
// this very ID. Its removal gives notice that the replaced context will be removed.
func Replacement(contextID []byte) []byte {
	sum := sha256.Sum256(contextID)
	return fmt.Appendf(nil, "%s%x", ReplacementPrefix, sum[:8])
}
