package admin

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/archive/archivepb"
	"github.com/hushdex/hushdex/internal/catalog/archiving"
	"github.com/hushdex/hushdex/internal/catalog/lineage"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/logstate/logtest"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

func TestWhatAdminOrdersSaysOfAnArchiveDependsOnWhoSavedIt(t *testing.T) {
	segment := func(a archive.Attachment, through uint64) archive.Segment {
		return archive.Segment{Segment: &archivepb.Segment{Attachment: a.ID, Writer: a.Writer, Ancestors: []byte(a.Ancestors), After: through}}
	}
	first := archive.Attachment{ID: 1, Writer: 1}
	second, rival := segment(first, 10).Successor(2), segment(first, 10).Successor(3)
	tail := segment(second, 20)
	third, moved, unrecorded := tail.Successor(4), tail.Successor(4), archive.Attachment{ID: 1, Writer: 5}
	moved.ID++

	archived := lineage.Lineage{Origin: 7, Cluster: 7}
	var note lineage.Note
	note.ID.Epoch, note.ID.Count = 1, 1
	further := archived.With([]lineage.Note{note})
	refounded := func(found func(table.Writer, bool), cluster replication.ClusterID) lineage.Lineage {
		rows := logtest.Rows{Rows: table.Rows{}}
		found(rows, false)
		v, err := lineage.Read(rows)
		if err != nil {
			t.Fatal(err)
		}
		v.Cluster = cluster
		return v
	}
	branch, reindexed := refounded(archived.Branch, 8), refounded(archived.Refound, 9)
	saved := func(by archive.Attachment, v lineage.Lineage, visible uint64) *Orders {
		return &Orders{Path: "admin/orders", lineage: v, attachment: archiving.Attachment{Attachment: by}, visible: visible}
	}
	oldRestore := saved(unrecorded, further, 10)
	oldRestore.rows = table.Rows{string(logstate.ResumptionKey): {1}}

	for name, c := range map[string]struct {
		file *Orders
		want string
	}{
		"the last writer":                      {saved(second, archived, 20), ""},
		"the last writer, later":               {saved(second, further, 21), "lost its newest objects"},
		"a descendant":                         {saved(third, further, 21), "lost its newest objects"},
		"a descendant with another archive":    {saved(moved, further, 21), "by a detach"},
		"an ancestor":                          {saved(first, archived, 10), ""},
		"an ancestor, with an unconfirmed one": {saved(first, further, 10), ""},
		"an ancestor, after the takeover":      {saved(first, further, 11), "commands that the archive lacks"},
		"a rival":                              {saved(rival, further, 11), "commands that the archive lacks"},
		"an earlier release":                   {saved(unrecorded, archived, 10), ""},
		"an earlier release, later":            {saved(unrecorded, further, 11), "commands that the archive lacks"},
		"an earlier release, unconfirmed":      {saved(unrecorded, further, 10), ""},
		"an earlier release's restore":         {oldRestore, "commands that the archive lacks"},
		"a branch":                             {saved(unrecorded, branch, 30), ""},
		"a branch that was reindexed":          {saved(unrecorded, refounded(branch.Refound, 10), 30), ""},
		"a reindex":                            {saved(unrecorded, reindexed, 5), "by a reindex"},
		"a branch of a reindex":                {saved(unrecorded, refounded(reindexed.Branch, 11), 5), "by a reindex"},
	} {
		known := knownOrders{c.file}
		got := known.describeLeft(tail, archived)
		if err := known.checkNothingLost(tail, archived, lastRestore{head: 10}); got == "" && err != nil {
			got = fmt.Sprint(err)
		}
		if !strings.Contains(got, c.want) || strings.Contains(got, c.file.Path) != (c.want != "") {
			t.Errorf("a file of %s says %q, want %q", name, got, c.want)
		}
	}
	if !refounded(branch.Refound, 10).MayReplace(branch) {
		t.Error("the reindex of a branch says nothing of that branch")
	}
}
