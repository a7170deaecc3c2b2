package status

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// A table is what the text and the page both show.
type table struct {
	// Name is its path on the page.
	Name, Title string
	Columns     []string
	Rows        []row
}

type row struct {
	Troubled bool
	// State is also one of the cells. Rows are counted by it.
	State string
	Cells []string
}

const (
	// maxCell bounds a cell, in runes: a provider's addresses may take 64 KiB.
	maxCell    = 240
	maxProblem = 1000
)

func (t *table) add(troubled bool, state string, values ...any) {
	r := row{Troubled: troubled, State: state}
	for _, v := range values {
		r.Cells = append(r.Cells, cmp.Or(printable(fmt.Sprint(v), maxCell), "-"))
	}
	t.Rows = append(t.Rows, r)
}

// printable escapes whatever could move a terminal's cursor or reorder a line.
func printable(text string, limit int) string {
	if runes := []rune(text); len(runes) > limit {
		text = string(runes[:limit]) + "…"
	}
	quoted := strconv.Quote(text)
	return strings.ReplaceAll(quoted[1:len(quoted)-1], `\"`, `"`)
}

func (r Report) tables() []table { return []table{r.processTable(), r.nodeTable(), r.providerTable()} }

func (r Report) processTable() table {
	t := table{Name: "processes", Title: "Catalog, workers and fronts", Columns: []string{"Role", "Name", "State", "URL", "Zone", "Version"}}
	for _, m := range r.Members {
		state := "following"
		switch {
		case !m.Up:
			state = "down"
		case m.Addr == r.Leader:
			state = "leading"
		case m.Trouble != "":
			state = "not ready"
		}
		t.add(!m.Up || m.Trouble != "", state, "catalog", m.Addr, state, m.URL, m.Zone, r.versionOf(control.MemberRole, string(m.Addr)))
	}
	for _, w := range r.Workers {
		t.add(false, "ingesting", "ingest", w.Name, "ingesting", w.URL, w.Zone, r.versionOf(control.WorkerRole, w.Name))
	}
	for _, name := range r.WorkersDown {
		t.add(true, "down", "ingest", name, "down", "", "", "")
	}
	for _, f := range r.Fronts {
		t.add(f.Trouble != "" || f.Vitals.Slowness != "", f.State, "front", f.Name, f.State+slowDetail(f.Vitals), f.URL, f.Zone, r.versionOf(control.FrontRole, f.Name))
	}
	for _, e := range r.Exporters {
		state := "exporting"
		if !e.Up {
			state = "down"
		} else if e.BaseBytes == 0 {
			state = "writing a base"
		}
		t.add(!e.Up || e.Trouble != "" || e.LagSeconds >= lateExport, state,
			"export", e.Name, fmt.Sprintf("%s, lag %.0f s", state, e.LagSeconds), e.URL, e.Zone, r.versionOf(control.ExporterRole, e.Name))
	}
	for _, f := range r.FrontsDown {
		t.add(true, "down", "front", f.Name, "down", f.URL, f.Zone, r.versionOf(control.FrontRole, f.Name))
	}
	return t
}

func (r Report) nodeTable() table {
	t := table{Name: "nodes", Title: "Nodes", Columns: []string{"Group", "Share", "Node", "Zone", "State", "Position", "Entries", "Disk", "Free", "Days left", "URL", "Version"}}
	for _, n := range r.Nodes {
		group, share := "", ""
		if n.Group != 0 {
			group, share = fmt.Sprint(n.Group), r.share(n.Group)
		}
		if r.Leader == "" {
			t.add(false, "unknown", group, share, n.Name, n.Zone, "unknown", "", "", "", "", "", n.URL, "")
			continue
		}
		state, detail := nodeState(n), slowDetail(n.Vitals)
		if state == "down" {
			detail = " for " + n.Silent.Round(time.Second).String()
		}
		free, left := spaceCells(n)
		t.add(!n.Up || n.Trouble != "" || detail != "", state, group, share, n.Name, n.Zone, state+detail, n.Position, n.Entries,
			control.FormatBytes(n.DiskBytes), free, left, n.URL, r.versionOf(control.NodeRole, n.Name))
	}
	return t
}

func slowDetail(v replication.Vitals) string {
	if v.Slowness == "" {
		return ""
	}
	return ", slow: " + string(v.Slowness)
}

func (r Report) providerTable() table {
	t := table{Name: "providers", Title: "Providers", Columns: []string{"Provider", "State", "Lag", "Contexts", "Hashes", "Addresses", "Last error"}}
	for _, p := range r.Providers {
		state := p.State
		if p.Silent {
			state += ", silent"
		}
		t.add(p.LastError != "", state, p.ID, state, p.Lag, p.Contexts, p.Hashes, strings.Join(p.Addrs, " "), p.LastError)
	}
	return t
}

// share says how much of the key space a group owns, and how much it is copying.
func (r Report) share(id index.GroupID) string {
	percent := func(s index.Spans) float64 { return 100 * float64(s.Len()) / index.Slots }
	owned, wanted := r.Map.Duties(id)
	if gain := percent(wanted) - percent(owned); gain > 0 {
		return fmt.Sprintf("%.3g%% + %.3g%%", percent(owned), gain)
	}
	return fmt.Sprintf("%.3g%%", percent(owned))
}

func nodeState(n control.NodeStatus) string {
	switch {
	case n.Foreign:
		return "refused"
	case !n.Up:
		return "down"
	case n.Leaving != 0:
		return "leaving"
	case n.Group == 0:
		return "spare"
	case !n.Complete:
		return "copying"
	case !n.Leased:
		return "catching up"
	}
	return "serving"
}
