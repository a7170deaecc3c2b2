package status

import (
	"slices"
	"strings"
	"testing"

	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/tools/admin"
)

func TestOnlyAProviderThatFallsBehindIsAProblem(t *testing.T) {
	for _, behind := range []bool{false, true} {
		got := newReport(control.Status{}, []admin.Summary{{Lag: 1234, FallsBehind: behind}}).Problems
		if named := slices.ContainsFunc(got, func(p string) bool { return strings.Contains(p, "at least 1234 advertisements") }); named != behind {
			t.Errorf("with FallsBehind %v, the problems are %q", behind, got)
		}
	}
}
