package test

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/hushdex/hushdex/internal/tools/local"
)

func TestEveryRoleKeepsOtherUsersOutOfItsFolder(t *testing.T) {
	t.Parallel()
	c := startArchived(t, local.Options{Nodes: 3, Fronts: 1})
	c.publish("first")()
	for _, p := range c.Processes {
		p.Kill()
		check(filepath.WalkDir(p.Dir, func(path string, _ fs.DirEntry, _ error) error { return os.Chmod(path, 0o777) }))
		p.Argv = append([]string{"sh", "-c", `umask 0 && exec "$@"`, "sh"}, p.Argv...)
	}
	startAll(t, c.Processes...)
	awaitStatus(t, c.Cluster, 0, "Healthy")
	c.publish("second")()
	for _, p := range c.Processes {
		p.Kill()
		entries := must(os.ReadDir(p.Dir))
		if len(entries) == 0 {
			t.Errorf("%s has no files", p.Name)
		}
		for _, entry := range entries { // a private folder hides all that is below it
			if mode := must(entry.Info()).Mode(); mode&0o077 != 0 {
				t.Errorf("%s of %s has the mode %v", entry.Name(), p.Name, mode)
			}
		}
	}
}
