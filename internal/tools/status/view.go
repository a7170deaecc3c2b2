package status

import (
	"cmp"
	_ "embed"
	"html/template"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// The overview shows the first overviewRows of each table, and a table's own page shows pageRows at a time.
	overviewRows = 8
	pageRows     = 100
)

//go:embed page.html
var pageSource string

var pageTemplate = template.Must(template.New("").Funcs(template.FuncMap{"code": splitCode}).Parse(pageSource))

// A span is a part of a problem's text.
type span struct {
	Text string
	Code bool
}

// splitCode finds the commands in a text, which stand between backticks.
func splitCode(text string) (spans []span) {
	for i, part := range strings.Split(text, "`") {
		spans = append(spans, span{part, i%2 == 1})
	}
	return spans
}

// A view is all that the page can show. It does not change once stored.
type view struct {
	// At is when Summary, Pin and the tables were true.
	At                                       time.Time
	Summary, Name, Pin, NamedPin, PinWarning string
	Problems, Notices                        []string
	// Unread counts the processes that are missing from the charts.
	Unread int
	Span   time.Duration
	Charts []chart
	// tables have their troubled rows first.
	tables []table
}

// newView keeps the tables of the last view, if there is one, when the catalog has not answered.
func newView(r Report, err error, last *view) *view {
	if err != nil {
		v := &view{At: time.Now(), Problems: []string{printable(err.Error(), maxProblem) + ": start its members, and read their /ready"}}
		if last != nil && last.tables != nil {
			v.At, v.Summary, v.Name, v.Pin, v.NamedPin, v.tables = last.At, last.Summary, last.Name, last.Pin, last.NamedPin, last.tables
			v.Problems = append(v.Problems, "the tables are out of date")
		}
		return v
	}
	v := &view{At: time.Now(), Summary: r.summary(), Name: r.Name, Pin: r.pin(), NamedPin: r.NamedPin,
		PinWarning: r.PinWarning, Notices: r.Notices, tables: r.tables()}
	for _, problem := range r.Problems {
		v.Problems = append(v.Problems, printable(problem, maxProblem))
	}
	for i, t := range v.tables {
		troubled := slices.DeleteFunc(slices.Clone(t.Rows), func(r row) bool { return !r.Troubled })
		v.tables[i].Rows = append(troubled, slices.DeleteFunc(t.Rows, func(r row) bool { return r.Troubled })...)
	}
	return v
}

// A screen is what one request is shown: the overview, or a part of one table.
type screen struct {
	*view
	Overview bool
	Sections []section
	// Filter is the text that rows must hold, and State the state that they must be in.
	Filter, State string
}

// A section is some rows of a table.
type section struct {
	table
	// Total counts the table's rows, and Matching those that pass the filter.
	Total, Matching int
	States          []stateCount
	// Previous and Next link to other pages of the table, if there are any.
	Previous, Next string
}

type stateCount struct {
	State    string
	Count    int
	Troubled bool
}

func newSection(t table) section {
	s := section{table: t, Total: len(t.Rows), Matching: len(t.Rows)}
	for _, r := range t.Rows {
		i := slices.IndexFunc(s.States, func(c stateCount) bool { return c.State == r.State })
		if i < 0 {
			i, s.States = len(s.States), append(s.States, stateCount{State: r.State, Troubled: true})
		}
		s.States[i].Count++
		s.States[i].Troubled = s.States[i].Troubled && r.Troubled
	}
	slices.SortStableFunc(s.States, func(a, b stateCount) int { return cmp.Compare(b.Count, a.Count) })
	return s
}

// show returns the overview if name is empty, and otherwise the rows of that table which the query asks for.
func (v *view) show(name string, query url.Values) (_ screen, found bool) {
	shown := screen{view: v, Overview: name == "", Filter: query.Get("q"), State: query.Get("state")}
	for _, t := range v.tables {
		s := newSection(t)
		switch name {
		case "":
			s.Rows = s.Rows[:min(len(s.Rows), overviewRows)]
		case t.Name:
			s.narrow(query)
		default:
			continue
		}
		shown.Sections = append(shown.Sections, s)
	}
	return shown, shown.Overview || len(shown.Sections) > 0
}

func (s *section) narrow(query url.Values) {
	text, state := strings.ToLower(strings.TrimSpace(query.Get("q"))), query.Get("state")
	s.Rows = slices.DeleteFunc(slices.Clone(s.Rows), func(r row) bool {
		return state != "" && r.State != state || !strings.Contains(strings.ToLower(strings.Join(r.Cells, "\n")), text)
	})
	s.Matching = len(s.Rows)
	from, _ := strconv.Atoi(query.Get("from")) // anything else means the first page
	from = min(max(from, 0), s.Matching)
	link := func(from int) string {
		return "?" + url.Values{"q": {query.Get("q")}, "state": {state}, "from": {strconv.Itoa(from)}}.Encode()
	}
	if from > 0 {
		s.Previous = link(max(from-pageRows, 0))
	}
	if from+pageRows < s.Matching {
		s.Next = link(from + pageRows)
	}
	s.Rows = s.Rows[from:min(from+pageRows, s.Matching)]
}
