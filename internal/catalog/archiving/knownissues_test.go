package archiving

import (
	"context"
	"io"
	"strings"
	"testing"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/archive/objects"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/table"
)

// A largeLog has a table of two parts.
type largeLog struct{ Log }

func (l largeLog) CopyTable(begin func(table.Reader, uint64) (io.Writer, error)) error {
	w, err := begin(table.Rows{string(logstate.StateKey): new(logstate.State).Encode()}, l.Log.(rigLog).applied.Load())
	if err == nil {
		_, err = w.Write(make([]byte, 5<<20))
	}
	return err
}

// A watchedStore tells of each first part of a table that it has stored.
type watchedStore struct {
	objects.Store
	stored func()
}

func (s watchedStore) Create(ctx context.Context, name string, data []byte) error {
	err := s.Store.Create(ctx, name, data)
	if err == nil && strings.HasPrefix(name, string(archive.TableCopy)) && strings.HasSuffix(name, "/000000") {
		s.stored()
	}
	return err
}

// This test fails once a new leader goes on with the copy.
func TestKnownIssueAnElectionStartsTheTablesCopyAgain(t *testing.T) {
	r, begun := newRig(t, 1), 0
	r.member.location.Archive = archive.New(watchedStore{r.store, func() {
		if begun++; begun == 1 {
			r.run.stop()
		}
	}})
	r.cfg.Log = largeLog{r.cfg.Log}
	r.until("a part is stored", func() bool { return begun > 0 })
	r.lead("m2", "m3")
	r.cfg.Log = largeLog{r.cfg.Log}
	if r.publishStep(); begun != 2 {
		t.Fatalf("the first part was stored %d times", begun)
	}
}
