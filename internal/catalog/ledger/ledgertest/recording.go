package ledgertest

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// A Recording is what the Catalog of an earlier release has logged, and the keys and values that its table then held.
type Recording struct {
	Log  []Entry
	Rows [][2][]byte
}

// An Entry is new rules, the table that a reindex has left, or a step and a hash of its outcome.
type Entry struct {
	Reindexed [][2][]byte    `json:",omitempty"`
	Rules     *control.Rules `json:",omitempty"`
	Role      auth.Role      `json:",omitempty"`
	Step      []byte         `json:",omitempty"`
	Outcome   string         `json:",omitempty"`
}

func hashOutcome(o control.Outcome) string {
	sum := sha256.Sum256(codec.AppendUints(o.Change.Append(codec.AppendBool(nil, len(o.Reply) > 0)), o.Generations))
	return fmt.Sprintf("%x", sum[:6])
}

// Rows returns the table, with each value without the version of its encoding.
func (c *Catalog) Rows() map[string]string {
	rows := map[string]string{}
	c.table.Scan(nil, nil, func(key, value []byte) bool {
		rows[string(key)] = string(value[1:])
		return true
	})
	return rows
}

// Replay applies a recording's log to a Catalog from NewUnderFirstRules, and fails if any step has another outcome.
func (c *Catalog) Replay(r Recording) error {
	for i, e := range r.Log {
		if e.Rules != nil {
			must(c.ledger.Adopt(&c.table, *e.Rules))
			continue
		}
		if e.Reindexed != nil {
			c.Load(Recording{Rows: e.Reindexed})
			c.emptyNodes()
			continue
		}
		if (Conn{c, e.Role}).apply(control.ReadStep(codec.NewReader(e.Step))); hashOutcome(c.lastOutcome) != e.Outcome {
			return fmt.Errorf("entry %d of the log has another outcome than it had: %q, %+v", i, c.lastOutcome.Reply, c.lastOutcome.Change)
		}
	}
	return nil
}

// Save returns a recording that has only the Catalog's table.
func (c *Catalog) Save() (r Recording) {
	c.table.Scan(nil, nil, func(key, value []byte) bool {
		r.Rows = append(r.Rows, [2][]byte{bytes.Clone(key), bytes.Clone(value)})
		return true
	})
	return r
}

// Load puts a recording's table in place of the Catalog's own.
func (c *Catalog) Load(r Recording) {
	c.Edit(func(t table.Writer) {
		t.DeleteRange([]byte{0}, []byte{0xff})
		for _, row := range r.Rows {
			t.Set(row[0], row[1])
		}
	})
}

// Recorded returns the recording that has a test's name in testdata/recordings.zip. Release f9691e9 has made those, under each version of the rules.
func Recorded(t testing.TB) (r Recording) {
	t.Helper()
	archive, err := zip.OpenReader("testdata/recordings.zip")
	if err != nil {
		t.Fatal(err)
	}
	defer archive.Close()
	data, err := fs.ReadFile(archive, t.Name())
	if err == nil {
		err = json.Unmarshal(data, &r)
	}
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// Replayed returns a Catalog that has applied the log of a test's recording, and is still under its rules.
func Replayed(t testing.TB, format index.Format) *Catalog {
	t.Helper()
	c := NewUnderFirstRules(t, format)
	if err := c.Replay(Recorded(t)); err != nil {
		t.Fatal(err)
	}
	return c
}
