// Package status shows a cluster to its operator: as text, as JSON, or as a
// page with charts. It is on the ingest side, because it names providers.
package status

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/tools/admin"
)

// A Report is a cluster at one time.
type Report struct {
	control.Status
	// Problems says what needs the operator, worst first.
	Problems []string `json:"problems"`
	// Notices says what the operator may want to act on, although the cluster is healthy.
	Notices []string `json:"notices,omitempty"`
	// Providers has those that wait first, then those that lag.
	Providers []admin.Summary `json:"providers"`
	// NamedPin is for readers, and Pin for those of releases that know no name. If they are empty, NoPin says why.
	NamedPin   string `json:"named_pin,omitempty"`
	Pin        string `json:"pin,omitempty"`
	NoPin      string `json:"no_pin,omitempty"`
	PinWarning string `json:"pin_warning,omitempty"`
}

func newReport(cluster control.Status, providers []admin.Summary) Report {
	slices.SortStableFunc(providers, func(a, b admin.Summary) int {
		return cmp.Or(cmp.Compare(min(len(b.LastError), 1), min(len(a.LastError), 1)), cmp.Compare(b.Lag, a.Lag))
	})
	allSlow, slow := slowServers(cluster)
	expired, expiring := certificates(cluster, time.Now())
	held, catchingUp := heldProviders(providers)
	return Report{
		Status: cluster, Providers: providers,
		Problems: append(problems(cluster), slices.Concat(expired, earlierCredentials(cluster), allSlow, crowding(cluster, providers), held)...),
		Notices:  slices.Concat(slow, spaceNotices(cluster), missingSpares(cluster, false), outgrownPins(cluster), expiring, rotation(cluster), UnprovenFloors(cluster.Readers), upgradeNotices(cluster), conversion(cluster.Conversion), catchingUp, fallingBehind(providers), silence(providers)),
	}
}

func (r Report) summary() string {
	if r.Leader == "" && r.Format == "" {
		return "No member that answers has a log yet. A new cluster starts once all its members are up."
	}
	return fmt.Sprintf("Format %s. Committed to position %d, acknowledged to %d. %s%s%s",
		r.Format, r.Committed, r.Acknowledged, r.describeArchive(), r.describePanel(), r.describeVersion())
}

func (r Report) describePanel() string {
	switch p := r.Panel; {
	case r.Leader == "":
		return ""
	case p.Ready():
		return fmt.Sprintf(" Lookups would outlast the catalog by %v, with %d of the panel's %d nodes.", p.Outlast, p.Quorum, len(p.Seats))
	}
	return " Lookups would not outlast the catalog, since no panel is ready."
}

func (r Report) describeArchive() string {
	a := r.Archive
	switch {
	case a.State == control.ArchiveDetached && a.Unmarked:
		return "The archive is detached, and not marked so yet."
	case a.State == control.ArchiveDetached:
		return "The archive is detached."
	case a.State != control.ArchiveAttached:
		return "No archive."
	case r.Leader == "": // Only a leader knows what it holds.
		return "The archive is attached."
	case a.TableCopied.IsZero():
		return fmt.Sprintf("Archived to %d, %v behind; no copy of the table is known.", a.Archived, a.Lag.Round(100*time.Millisecond))
	}
	age := func(t time.Time) time.Duration { return max(time.Since(t), 0).Round(time.Second) }
	entries := "the entries have none"
	if !a.IndexCopied.IsZero() {
		entries = fmt.Sprintf("the entries' %v", age(a.IndexCopied))
	}
	if a.Copying {
		entries += fmt.Sprintf(" (a new one is at %d%%)", a.CopiedPercent)
	}
	return fmt.Sprintf("Archived to %d, %v behind; the table's copy is %v old, and %s.", a.Archived, a.Lag.Round(100*time.Millisecond), age(a.TableCopied), entries)
}

func (r Report) pin() string { return cmp.Or(r.Pin, "unknown, since "+printable(r.NoPin, maxCell)) }

// WriteText writes the report for a terminal.
func (r Report) WriteText(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	if len(r.Problems) == 0 {
		fmt.Fprint(w, "Healthy. ")
	}
	for _, problem := range r.Problems {
		fmt.Fprintln(w, "Problem:", printable(problem, maxProblem))
	}
	fmt.Fprintln(w, r.summary())
	if r.Name != "" {
		fmt.Fprintln(w, "Name:", printable(r.Name, maxCell))
	}
	if r.NamedPin != "" {
		fmt.Fprintln(w, "Named pin:", printable(r.NamedPin, maxProblem))
	}
	fmt.Fprintln(w, "Pin:", r.pin())
	if r.PinWarning != "" {
		fmt.Fprintln(w, "    ", r.PinWarning)
	}
	for _, notice := range r.Notices {
		fmt.Fprintln(w, "Notice:", printable(notice, maxProblem))
	}
	for _, t := range r.tables() {
		fmt.Fprintf(w, "\n%s\n", strings.ToUpper(strings.Join(t.Columns, "\t")))
		for _, row := range t.Rows {
			fmt.Fprintln(w, strings.Join(row.Cells, "\t"))
		}
	}
	return w.Flush()
}
