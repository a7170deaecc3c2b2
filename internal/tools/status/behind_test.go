package status

import (
	"slices"
	"strings"
	"testing"

	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/tools/admin"
)

func TestAProviderThatFallsBehindIsNamedAndLeavesTheClusterHealthy(t *testing.T) {
	for _, behind := range []bool{false, true} {
		got := newReport(control.Status{}, []admin.Summary{{Lag: 1234, FallsBehind: behind}})
		if named := slices.ContainsFunc(got.Notices, func(p string) bool { return strings.Contains(p, "at least 1234 advertisements") }); named != behind {
			t.Errorf("with FallsBehind %v, the notices are %q", behind, got.Notices)
		}
		if !slices.Equal(got.Problems, problems(control.Status{})) {
			t.Errorf("with FallsBehind %v, the problems are %q", behind, got.Problems)
		}
	}
}
