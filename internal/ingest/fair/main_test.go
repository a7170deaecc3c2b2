package fair

import (
	"runtime"
	"testing"

	"github.com/hushdex/hushdex/internal/platform/race"
)

// Go 1.26's race detector crashes in these tests' synctest bubbles if they have several threads, as in https://go.dev/issue/78156.
func TestMain(m *testing.M) {
	if race.Enabled {
		runtime.GOMAXPROCS(1)
	}
	m.Run()
}
