package test

import (
	"os"
	"regexp"
	"testing"
)

func TestTheJournalsIndexesListEveryEntry(t *testing.T) {
	t.Parallel()
	for _, folder := range []string{"journal", "journal/bugs"} {
		rows := map[string]int{}
		for _, row := range regexp.MustCompile(`(?m)^\| \[[^]]+\]\(([^)]+)\)`).FindAllStringSubmatch(readFile(folder+"/README.md"), -1) {
			rows[row[1]]++
		}
		for _, entry := range must(os.ReadDir("../" + folder)) {
			name := entry.Name()
			if !entry.IsDir() && name != "README.md" && name[0] != '.' && rows[name] != 1 {
				t.Errorf("%s/README.md has %d rows for %s, want 1", folder, rows[name], name)
			}
			delete(rows, name)
		}
		for name := range rows {
			t.Errorf("%s/README.md has a row for %s, which does not exist", folder, name)
		}
	}
}
