package hashlist

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/width"
)

// delimiters may separate a table's cells.
const delimiters = "\t,;|"

// alignedName matches a name in a header that has several spaces between them.
var alignedName = regexp.MustCompile(`\S+( \S+)*`)

// A namedColumn is the column of hashes that a header names. It holds for every row.
type namedColumn struct {
	header Line
	names  []string
	column int
	// exact is set if the name leaves no doubt which hash of several is meant. Only then may other columns have hashes too.
	exact bool
	// delimiter is 0 if there are spaces between the cells.
	delimiter rune
	// extra counts the empty cells that end every row, and that the header lacks.
	extra int
	// starts has the position of each name, in columns, if the header is aligned with spaces.
	starts []int
	// first has the cells of the first row, unless they are only words.
	first []string
}

// findNamedColumn returns nil if the header has one name, names no column, or is a title.
// First is the first row, and delimited whether a delimiter sets a hash apart in it.
func findNamedColumn(header Line, first string, delimited bool) *namedColumn {
	var best *namedColumn
	for _, delimiter := range delimiters {
		c := nameColumn(header, splitCells(header.Text, delimiter))
		if c != nil && (best == nil || c.exact && !best.exact || c.exact == best.exact && len(c.names) > len(best.names)) {
			best, c.delimiter = c, delimiter
		}
	}
	if best != nil {
		best.first = splitCells(first, best.delimiter)
		if cells := best.first; len(cells) > len(best.names) && strings.Join(cells[len(best.names):], "") == "" {
			best.extra = len(cells) - len(best.names)
		}
		return best
	}
	if strings.ContainsAny(header.Text, delimiters) {
		return nil
	}
	if c := nameColumn(header, alignedName.FindAllString(header.Text, -1)); c != nil {
		for _, at := range alignedName.FindAllStringIndex(header.Text, -1) {
			c.starts = append(c.starts, len(columnsOf(header.Text[:at[0]])))
		}
		c.first = c.splitAligned(first)
		return c
	}
	// Words with single spaces between may as well be a title, such as "CID export".
	c, cells := nameColumn(header, strings.Fields(header.Text)), words(first)
	if c == nil || len(cells) == 1 || delimited {
		return nil
	}
	fits := len(cells) == len(c.names) && isHash(cells[c.column])
	// The rows of `ipfs add` and `pin ls` have no header, and are known by their words.
	if kubo := kuboRow.FindStringSubmatch(first); !fits && (!c.exact || kubo != nil && kubo[3] == "") {
		return nil
	}
	c.exact = c.exact && fits && !onlyHashes(first)
	return c
}

func nameColumn(header Line, names []string) *namedColumn {
	column := findLabel(names)
	if len(names) < 2 || column < 0 {
		return nil
	}
	return &namedColumn{header: header, names: names, column: column, exact: exactLabel.MatchString(names[column])}
}

func (c *namedColumn) parse(line Line) ([]Item, error) {
	split := c.splitAtSpaces
	if c.delimiter != 0 {
		split = c.splitAtDelimiter
	}
	cells, fit := split(line.Text)
	if fit == misfit {
		return nil, line.fail(fmt.Errorf("its cells do not line up with the header in line %d, so column %.100q cannot be told: save the table as CSV, or put \"# \" before a title",
			c.header.Number, c.names[c.column]))
	}
	if c.column >= len(cells) || cells[c.column] == "" {
		return nil, noHash(line)
	}
	items, err := parseCells(line, cells, c.delimiter, c.column, c.exact && fit == sureFit)
	if len(items) > 1 && fit != sureFit {
		return nil, line.fail(errSeveral)
	}
	return items, err
}

// A rowFit says how surely a row's cells are under their names.
type rowFit int

const (
	misfit rowFit = iota
	// likelyFit will do only for a row with one hash.
	likelyFit
	sureFit
)

func (c *namedColumn) splitAtDelimiter(text string) ([]string, rowFit) {
	cells := splitCells(text, c.delimiter)
	if cells == nil {
		cells = strings.Split(text, string(c.delimiter)) // its quotation marks are only text
	}
	// Such a cell may be several, whose delimiter was lost.
	joined := func(cell string) bool { return len(words(cell)) > 1 && mentionsHash(cell) }
	switch short := len(cells) < len(c.names) && c.extra == 0; {
	case c.delimiter == '|' && c.names[0] == "" && cells[0] != "": // it lacks the bar that starts the header
		return nil, misfit
	case c.isShifted(cells):
		return nil, misfit
	case len(cells) == len(c.names)+c.extra, short && !slices.ContainsFunc(cells, joined): // a row may leave out its last cells
		return cells, sureFit
	case short, c.column == 0:
		return cells, likelyFit
	}
	return nil, misfit
}

// isShifted reports whether the hashes in and before the column are one cell further on than in the first row, as after an unquoted delimiter.
func (c *namedColumn) isShifted(cells []string) bool {
	has := func(row []string, i int) bool { return i >= 0 && i < len(row) && isHash(row[i]) }
	return has(cells, c.column+1) && !has(c.first, c.column+1) && has(c.first, c.column-1) && !has(cells, c.column-1)
}

func (c *namedColumn) splitAtSpaces(text string) ([]string, rowFit) {
	if cells := c.splitAligned(text); cells != nil {
		return cells, sureFit
	}
	// An empty cell, or one of several words, moves those after it.
	cells := strings.Fields(text)
	switch even := len(cells) == len(c.names); {
	case c.first != nil && even && c.startsUnderName(text, cells[c.column]): // a long cell has pushed it along
		return cells, likelyFit
	case c.first != nil, c.column == 0 && indentOf(text) > indentOf(c.header.Text):
		return nil, misfit
	case even && (c.column == 0 || c.column == len(cells)-1):
		return cells, sureFit
	case even, c.column == 0:
		return cells, likelyFit
	}
	return nil, misfit
}

// startsUnderName reports whether a word of a row starts between the column's name and the next.
func (c *namedColumn) startsUnderName(text, word string) bool {
	before, _, _ := strings.Cut(text, word)
	start := len(columnsOf(before))
	return start >= c.starts[c.column] && (c.column+1 == len(c.starts) || start < c.starts[c.column+1])
}

func indentOf(text string) int { return len(text) - len(strings.TrimLeftFunc(text, unicode.IsSpace)) }

// splitAligned returns nil unless the row's cell lies between its name and the next.
func (c *namedColumn) splitAligned(text string) []string {
	runes := columnsOf(text)
	if c.starts == nil || slices.Contains(runes[:min(c.starts[c.column], len(runes))], '\t') {
		return nil
	}
	cells := make([]string, len(c.starts))
	for i, start := range slices.Backward(c.starts) {
		if start = min(start, len(runes)); i == 0 {
			start = 0
		}
		// A cell that is aligned right may start before its name. No hash may, since that could be either column's.
		crossed := start
		for start > 0 && start < len(runes) && !unicode.IsSpace(runes[start-1]) && !unicode.IsSpace(runes[start]) {
			start--
		}
		runes, cells[i] = runes[:start], strings.TrimFunc(strings.ReplaceAll(string(runes[start:]), "\x00", ""), isPadding)
		if start != crossed && mentionsHash(cells[i]) {
			return nil
		}
	}
	return cells
}

// columnsOf returns a rune for each column that text takes on a terminal. A wide one is followed by 0.
func columnsOf(text string) (columns []rune) {
	for _, r := range text {
		switch kind := width.LookupRune(r).Kind(); {
		case unicode.In(r, unicode.Mn, unicode.Me, unicode.Cf):
		case kind == width.EastAsianWide || kind == width.EastAsianFullwidth:
			columns = append(columns, r, 0)
		default:
			columns = append(columns, r)
		}
	}
	return columns
}
