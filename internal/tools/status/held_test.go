package status

import (
	"strings"
	"testing"

	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/tools/admin"
)

func TestAProviderThatARestoreKeepsOutOfAnswersIsNamed(t *testing.T) {
	named := func(lines []string) bool { return strings.Contains(strings.Join(lines, " "), "out of answers") }
	for _, p := range []admin.Summary{{}, {LastError: "404"}, {Held: true}, {Held: true, LastError: "404"}} {
		got := newReport(control.Status{}, []admin.Summary{p})
		if stuck := p.LastError != ""; named(got.Problems) != (p.Held && stuck) || named(got.Notices) != (p.Held && !stuck) {
			t.Errorf("%+v gives problems %q and notices %q", p, got.Problems, got.Notices)
		}
	}
}
