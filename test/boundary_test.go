package test

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/hushdex/hushdex/"

// imports returns those of the forbidden packages, and of the packages below them, that pattern depends on.
func imports(t *testing.T, pattern string, forbidden ...string) (found []string) {
	t.Helper()
	listed := strings.Fields(string(must(exec.Command("go", "list", "-deps", module+pattern).Output())))
	if len(listed) == 0 {
		t.Fatalf("no package matches %s", pattern)
	}
	for _, path := range listed {
		if slices.ContainsFunc(forbidden, func(f string) bool { return strings.HasPrefix(path+"/", f+"/") }) {
			found = append(found, path)
		}
	}
	return found
}

func TestTheReadSideCannotImportPlaintextCode(t *testing.T) {
	t.Parallel()
	plaintext := []string{
		module + "internal/seal", module + "internal/ingest", module + "internal/catalog", module + "internal/tools/gateway",
		module + "internal/outside", module + "client", "github.com/ipni/go-libipni", "github.com/libp2p/go-libp2p",
	}
	// A folder counts as read side unless it is named here, so that a new one is checked from the start.
	mayHavePlaintext := []string{"catalog", "ingest", "lab", "outside", "proto", "seal", "sim", "synth", "tools"}
	readSide := []string{"internal/proto/lookup", "internal/proto/replication", "internal/tools/relay"}
	for _, folder := range must(os.ReadDir("../internal")) {
		if folder.IsDir() && !slices.Contains(mayHavePlaintext, folder.Name()) {
			readSide = append(readSide, "internal/"+folder.Name()+"/...")
		}
	}
	for _, pattern := range readSide {
		if found := imports(t, pattern, plaintext...); found != nil {
			t.Errorf("%s imports %q", pattern, found)
		}
	}
	if imports(t, "internal/ingest/...", module+"internal/seal") == nil {
		t.Error("the check does not see that the ingest side seals")
	}
}

func TestTheClientImportsNoServerCode(t *testing.T) {
	t.Parallel()
	server := []string{
		module + "internal/node", module + "internal/front", module + "internal/ingest", module + "internal/catalog", module + "internal/platform/mesh",
		"github.com/cockroachdb/pebble", "go.etcd.io/raft", "github.com/prometheus",
	}
	if found := imports(t, "client", server...); found != nil {
		t.Errorf("the client imports %q", found)
	}
}

func TestTheProductImportsNoTestingCode(t *testing.T) {
	t.Parallel()
	if found := imports(t, "cmd/hushdex", module+"internal/lab", module+"internal/sim", "testing"); found != nil {
		t.Errorf("hushdex imports %q", found)
	}
}
