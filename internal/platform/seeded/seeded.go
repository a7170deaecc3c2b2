// Package seeded makes the property tests of a package that imports it try the same
// inputs on every run. RAPID_SEED or -rapid.seed picks others, and -rapid.seed=0 random ones.
package seeded

import (
	"flag"
	"os"

	_ "pgregory.net/rapid" // defines the flag
)

func init() {
	if os.Getenv("RAPID_SEED") != "" {
		return
	}
	if err := flag.Set("rapid.seed", "7192198447720902315"); err != nil {
		panic(err)
	}
}
