package admission

import (
	"os"
	"strings"
)

// These switches are for an experiment. See journal/readers-keys.md.
var (
	tryShortTurns  = strings.Contains(os.Getenv("TRY"), "s")
	tryNewestFirst = strings.Contains(os.Getenv("TRY"), "n")
)
