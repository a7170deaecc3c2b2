package test

import (
	"os"
	"regexp"
	"testing"
)

func TestTheJournalsIndexListsEveryEntry(t *testing.T) {
	t.Parallel()
	rows := map[string]int{}
	for _, row := range regexp.MustCompile(`(?m)^\| \[[^]]+\]\(([^)]+)\)`).FindAllStringSubmatch(readFile("journal/README.md"), -1) {
		rows[row[1]]++
	}
	for _, entry := range must(os.ReadDir("../journal")) {
		name := entry.Name()
		if name != "README.md" && name[0] != '.' && rows[name] != 1 {
			t.Errorf("journal/README.md has %d rows for %s, want 1", rows[name], name)
		}
		delete(rows, name)
	}
	for name := range rows {
		t.Errorf("journal/README.md has a row for %s, which does not exist", name)
	}
}
