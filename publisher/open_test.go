package publisher

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/multiformats/go-multihash"
)

// workOfRun counts what one run of the command allocates, which includes all that it reads.
func workOfRun(t *testing.T, cfg Config, change Change) (bytes, objects uint64) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	must(must(Open(cfg)).Publish(t.Context(), change))
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc, after.Mallocs - before.Mallocs
}

func TestARunsWorkDoesNotGrowWithTheFolder(t *testing.T) {
	cfg := Config{Dir: t.TempDir(), Ingest: "http://index.example", URL: "http://provider.example"}
	p := must(Open(cfg))
	must(p.Publish(t.Context(), uploads(packAfter+1)...))
	smallBytes, smallObjects := workOfRun(t, cfg, uploading(0))

	for n := range 3000 { // like the blocks from before the turn to packs
		must(0, os.WriteFile(filepath.Join(p.chain.dir, fmt.Sprint(n)), nil, 0o600))
	}
	hashes := make([]multihash.Multihash, 15_000) // about 0.5 MB
	for n := range hashes {
		hashes[n] = hashOf(n)
	}
	for range 32 {
		change := uploading(0)
		change.Hashes = Hashes(hashes...)
		workOfRun(t, cfg, change)
	}
	workOfRun(t, cfg, uploading(0)) // which may close a pack
	if bytes, objects := workOfRun(t, cfg, uploading(0)); bytes > smallBytes+5<<20 || objects > smallObjects+1000 {
		t.Errorf("a run allocates %d bytes in %d objects, and did %d in %d while the folder was small", bytes, objects, smallBytes, smallObjects)
	}
	must(0, p.Check())
}
