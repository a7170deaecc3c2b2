package test

import (
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

func TestAMistypedUnlistAndAllButOneOfSeveralRestoresFail(t *testing.T) {
	t.Parallel()
	c := startArchived(t, local.Options{Nodes: 3})
	c.publish("first")
	c.order(2, "nothing was unlisted", "provider", "unlist", "12D3KooWHaL7FxdqPxAJb518Pop55NUD5ckpWwsbNYaqxKgoJpbB")
	c.loseCatalog()

	var restores sync.WaitGroup
	binary, said := localtest.Binary(t), make([]string, 3)
	for i := range said {
		restores.Go(func() { // Each waits 10 s after its takeover.
			out, _ := exec.CommandContext(t.Context(), binary, "catalog", "restore", "--archive", c.url, "--credentials", c.Credentials(), "--dir", filepath.Join(t.TempDir(), "member")).CombinedOutput()
			said[i] = string(out)
		})
	}
	restores.Wait()
	if all := strings.Join(said, ""); strings.Count(all, "Restored the catalog") != 1 || strings.Count(all, "another restore") != 2 {
		t.Errorf("they say %q", said)
	}
}
