package admin

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/archive/objects"
)

func TestAnArchiveIsNotRestoredWithCredentialsThatHaveBeenReplaced(t *testing.T) {
	ctx, first, later := t.Context(), &archive.Key{1}, &archive.Key{2}
	store, err := objects.Open(ctx, "file://"+t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	a := archive.New(store).OfCatalog(7, [32]byte{3})
	_, err = a.Start(ctx, archive.Attachment{ID: 1, Writer: 1}, 0, []*archive.Entry{{Term: 1}})
	if err := errors.Join(err, a.StoreKey(ctx, first), a.StoreKey(ctx, later), a.StoreKey(ctx, &archive.Key{9}), // of a cluster that was given unrelated credentials
		a.NoteRetired(ctx, []*archive.Key{first}), a.NoteRetired(ctx, []*archive.Key{first})); err != nil {
		t.Fatal(err)
	}
	type keys = []*archive.Key
	for name, c := range map[string]struct {
		ArchiveRestore
		refused bool
	}{
		"the first day's copy":          {ArchiveRestore{Credentials: keys{first}, Trusted: keys{first}}, true},
		"that with the operator's word": {ArchiveRestore{Credentials: keys{first}, Trusted: keys{first}, AcceptRollback: true}, false},
		"a copy from during the change": {ArchiveRestore{Credentials: keys{later, first}, Trusted: keys{later, first}}, true},
		"the present ones":              {ArchiveRestore{Credentials: keys{later, first}, Trusted: keys{later}}, false},
		"ones that no leader has yet":   {ArchiveRestore{Credentials: keys{{4}, later, first}, Trusted: keys{{4}, later}}, false},
	} {
		c.Archive, c.Out = archive.New(store), io.Discard
		_, restoreErr := c.Run(ctx, vfs.NewMem(), "catalog")
		_, _, verifyErr := c.Rehearse(ctx)
		_, untilErr := c.RunUntil(ctx, vfs.NewMem(), "catalog", archive.Point{Position: 1}, a)
		for _, err := range []error{restoreErr, verifyErr, untilErr} { // The archive has no table, so each fails in the end.
			if err == nil || strings.Contains(err.Error(), "retired credentials") != c.refused {
				t.Errorf("%s: %v", name, err)
			}
		}
	}
}
