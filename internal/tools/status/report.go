// Package status shows a cluster to its operator: as text, as JSON, or as a
// page with charts. It is on the ingest side, because it names providers.
package status

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/tools/admin"
)

// A Report is a cluster at one time.
type Report struct {
	control.Status
	// Problems says what needs the operator, worst first.
	Problems []string `json:"problems"`
	// Providers has those that wait first, then those that lag.
	Providers []admin.Summary `json:"providers"`
	// Pin is for readers. If it is empty, NoPin says why.
	Pin   string `json:"pin,omitempty"`
	NoPin string `json:"no_pin,omitempty"`
}

// Gather asks the catalog for a Report.
func Gather(ctx context.Context, catalog *control.Client) (Report, error) {
	cluster, err := ledger.Promise(catalog.Status)(ctx)
	if err != nil {
		return Report{}, err
	}
	providers, err := admin.Summaries(ctx, ledger.Client{Catalog: ledger.Blocking(catalog)})
	if err != nil {
		return Report{}, err
	}
	report := newReport(cluster, providers)
	report.Pin, err = Pin(ctx, cluster)
	if err != nil {
		report.NoPin = err.Error()
	}
	return report, nil
}

func newReport(cluster control.Status, providers []admin.Summary) Report {
	slices.SortStableFunc(providers, func(a, b admin.Summary) int {
		return cmp.Or(cmp.Compare(min(len(b.LastError), 1), min(len(a.LastError), 1)), cmp.Compare(b.Lag, a.Lag))
	})
	return Report{Status: cluster, Problems: problems(cluster), Providers: providers}
}

func problems(s control.Status) []string {
	found := []string{}
	add := func(format string, args ...any) { found = append(found, fmt.Sprintf(format, args...)) }
	serving := map[index.GroupID]bool{}
	for _, n := range s.Nodes {
		serving[n.Group] = serving[n.Group] || n.Up && n.Leased
	}
	if s.Map != nil {
		for _, g := range s.Map.Groups {
			if owned, _ := s.Map.Duties(g.ID); len(owned) > 0 && !serving[g.ID] {
				add("no node of group %d is serving, so its lookups are refused", g.ID)
			}
		}
	}
	if s.Closed {
		add("lookups are refused while the index is rebuilt after a restore; `hushdex catalog open` ends that once every chain is back")
	}
	if s.Stalled != "" {
		add("nothing is being acknowledged: %s", s.Stalled)
	}
	found = append(found, MoveObstacles(s)...)
	for _, clash := range s.Clashes {
		add("%s", clash)
	}
	if len(s.Workers) == 0 {
		add("no worker is running, so nothing is ingested")
	}
	for _, m := range s.Members {
		if !m.Up {
			add("catalog member %s is down", m.Addr)
		}
	}
	for _, n := range s.Nodes {
		if n.Group != 0 && !n.Up {
			add("node %s is down", n.Name)
		} else if n.Up && n.Trouble != "" {
			add("node %s: %s", n.Name, n.Trouble)
		}
	}
	for _, f := range s.Fronts {
		if f.Trouble != "" {
			add("front %s: %s", f.Name, f.Trouble)
		}
	}
	return found
}

// A table is what the text and the page both show.
type table struct {
	Title   string
	Columns []string
	Rows    []row
}

type row struct {
	Troubled bool
	Cells    []string
}

// maxCell bounds a cell, in runes: a provider's addresses may take 64 KiB.
const maxCell = 240

// add escapes whatever could move a terminal's cursor or reorder a line.
func (t *table) add(troubled bool, values ...any) {
	r := row{Troubled: troubled}
	for _, v := range values {
		r.Cells = append(r.Cells, cmp.Or(printable(fmt.Sprint(v)), "-"))
	}
	t.Rows = append(t.Rows, r)
}

func printable(text string) string {
	if runes := []rune(text); len(runes) > maxCell {
		text = string(runes[:maxCell]) + "…"
	}
	quoted := strconv.Quote(text)
	return strings.ReplaceAll(quoted[1:len(quoted)-1], `\"`, `"`)
}

func (r Report) summary() string {
	return fmt.Sprintf("Format %s. Committed to position %d, acknowledged to %d.", r.Format, r.Committed, r.Published)
}

func (r Report) tables() []table {
	processes := table{Title: "Catalog, workers and fronts", Columns: []string{"Role", "Name", "State", "URL"}}
	for _, m := range r.Members {
		state, url := "following", ""
		if m.Addr == r.Leader {
			state, url = "leading", r.LeaderURL
		} else if !m.Up {
			state = "down"
		}
		processes.add(!m.Up, "catalog", m.Addr, state, url)
	}
	for _, w := range r.Workers {
		processes.add(false, "ingest", w.Name, "up", w.URL)
	}
	for _, f := range r.Fronts {
		processes.add(f.Trouble != "", "front", f.Name, f.State, f.URL)
	}

	nodes := table{Title: "Groups and nodes", Columns: []string{"Group", "Share", "Node", "Zone", "State", "Position", "Entries", "Disk", "URL"}}
	for _, n := range r.Nodes {
		group, share := "", ""
		if n.Group != 0 {
			group, share = fmt.Sprint(n.Group), r.share(n.Group)
		}
		nodes.add(!n.Up || n.Trouble != "", group, share, n.Name, n.Zone, nodeState(n), n.Position, n.Entries,
			fmt.Sprintf("%.1f MiB", float64(n.DiskBytes)/(1<<20)), n.URL)
	}

	providers := table{Title: "Providers", Columns: []string{"Provider", "State", "Lag", "Contexts", "Hashes", "Addresses", "Last error"}}
	for _, p := range r.Providers {
		providers.add(p.LastError != "", p.ID, p.State, p.Lag, p.Contexts, p.Hashes, strings.Join(p.Addrs, " "), p.LastError)
	}
	return []table{processes, nodes, providers}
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
	case !n.Up:
		return "down for " + n.Silent.Round(time.Second).String()
	case n.Group == 0:
		return "spare"
	case !n.Complete:
		return "copying"
	case !n.Leased:
		return "catching up"
	}
	return "serving"
}

// WriteText writes the report for a terminal.
func (r Report) WriteText(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	if len(r.Problems) == 0 {
		fmt.Fprint(w, "Healthy. ")
	}
	for _, problem := range r.Problems {
		fmt.Fprintln(w, "Problem:", printable(problem))
	}
	fmt.Fprintln(w, r.summary())
	fmt.Fprintln(w, "Pin:", cmp.Or(r.Pin, "unknown, since "+printable(r.NoPin)))
	for _, t := range r.tables() {
		fmt.Fprintf(w, "\n%s\n", strings.ToUpper(strings.Join(t.Columns, "\t")))
		for _, row := range t.Rows {
			fmt.Fprintln(w, strings.Join(row.Cells, "\t"))
		}
	}
	return w.Flush()
}
