package process

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/platform/auth"
)

func folderWith(t *testing.T, names ...string) string {
	dir := t.TempDir()
	for _, name := range names {
		folder, file := filepath.Split(dir + "/" + name)
		err := os.MkdirAll(folder, 0o700)
		if file != "" {
			err = errors.Join(err, os.WriteFile(folder+file, nil, 0o600))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

func TestAFolderIsEmptyOrItsRolesOwn(t *testing.T) {
	key := "keys/" + strings.Repeat("0f", 16)
	for _, test := range []struct {
		role    auth.Role
		files   []string
		refusal string
	}{
		{"node", nil, ""},
		{"node", []string{"lost+found/#12"}, ""},
		{"node", []string{"data/store/MANIFEST", "notes.txt"}, ""},
		{"node", []string{"data/store/MANIFEST"}, ""},
		{"catalog", []string{"consensus.lock", "log/1"}, ""},
		{"ingest", []string{key, "spool/"}, ""},
		{"ingest", []string{"spool/", "credentials/ca.pem"}, ""},
		{"ingest", []string{key, "spool/mail/inbox"}, "spool/mail"},
		{"node", []string{"data/store/LOCK", "trash/report.txt"}, "data/store/LOCK"},
		{"ingest", []string{"spool/00000000deadbeef-3"}, ""},
		{"ingest", []string{"HUSHDEX.ingest", "notes.txt"}, ""},
		{"node", []string{"trash/report.txt"}, "trash/report.txt"},
		{"ingest", []string{"spool/mail/inbox"}, "spool/mail"},
		{"ingest", []string{"keys/server.pem"}, "keys/server.pem"},
		{"catalog", []string{"data/store/LOCK"}, "data/store/LOCK"},
		{"node", []string{"consensus.lock"}, "consensus.lock"},
		{"ingest", []string{"HUSHDEX.node"}, `role "node"`},
	} {
		dir := folderWith(t, test.files...)
		err := markFolder(dir, test.role)
		_, unmarked := os.Stat(filepath.Join(dir, markPrefix+string(test.role)))
		if (err == nil) != (test.refusal == "") || err != nil && !strings.Contains(err.Error(), test.refusal) || (unmarked == nil) != (err == nil) {
			t.Errorf("%s on %v: error %v, and of its mark %v; want the refusal %q", test.role, test.files, err, unmarked, test.refusal)
		}
	}
}

func TestAProcessRefusesAnothersFolder(t *testing.T) {
	if _, err := start(t, "--dir", folderWith(t, "trash/report.txt")); err == nil {
		t.Fatal("a node took a folder that holds another program's files")
	}
}

func TestANewFolderIsSyncedIntoItsParent(t *testing.T) {
	root := t.TempDir()
	var done strings.Builder
	disk := vfs.WithLogging(vfs.Default, func(format string, args ...any) { fmt.Fprintf(&done, format+"\n", args...) })
	lock, err := lockOn(t.Context(), disk, filepath.Join(root, "a", "b"))
	if err != nil {
		t.Fatal(err)
	}
	defer lock.Close()
	for _, parent := range []string{root, filepath.Join(root, "a")} {
		if !strings.Contains(done.String(), "sync: "+parent+"\n") {
			t.Errorf("%s was not synced:\n%s", parent, &done)
		}
	}
}

func TestAllInAFolderIsPrivateUnderAnyUmask(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0))
	dir := folderWith(t, "consensus.lock")
	err := errors.Join(os.Mkdir(filepath.Join(dir, "table-1"), 0o755), ClaimCatalogFolder(dir), os.Mkdir(filepath.Join(dir, "table-2"), 0o755))
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"table-1", "table-2"} {
		if info, err := os.Stat(filepath.Join(dir, name)); err != nil || info.Mode().Perm() != 0o700 {
			t.Errorf("%s is %v: %v", name, info.Mode(), err)
		}
	}
}
