package hashlist

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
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
	// starts has the position of each name, in runes, if the header is aligned with spaces.
	starts []int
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
		if cells := splitCells(first, best.delimiter); len(cells) > len(best.names) && strings.Join(cells[len(best.names):], "") == "" {
			best.extra = len(cells) - len(best.names)
		}
		return best
	}
	if strings.ContainsAny(header.Text, delimiters) {
		return nil
	}
	if c := nameColumn(header, alignedName.FindAllString(header.Text, -1)); c != nil {
		for _, at := range alignedName.FindAllStringIndex(header.Text, -1) {
			c.starts = append(c.starts, utf8.RuneCountInString(header.Text[:at[0]]))
		}
		return c
	}
	// Words with single spaces between may as well be a title, such as "CID export".
	c, cells := nameColumn(header, strings.Fields(header.Text)), words(first)
	if c == nil || len(cells) == 1 || delimited {
		return nil
	}
	fits := len(cells) == len(c.names) && isHash(cells[c.column])
	if !fits && !c.exact {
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
	cells, exact := c.split(line.Text), c.exact
	// A row may leave out its last cells. Any other difference may have moved every cell but the first.
	if short := len(cells) < len(c.names) && c.delimiter != 0 && c.extra == 0; !short && len(cells) != len(c.names)+c.extra {
		if exact = false; c.column > 0 {
			return nil, line.fail(fmt.Errorf("it has %d cells, and the header in line %d has %d, so column %.100q cannot be told: save the table as CSV, or put \"# \" before a title",
				len(cells), c.header.Number, len(c.names), c.names[c.column]))
		}
	}
	if c.column >= len(cells) || cells[c.column] == "" {
		return nil, noHash(line)
	}
	return parseCells(line, cells, c.delimiter, c.column, exact)
}

func (c *namedColumn) split(text string) []string {
	if c.delimiter != 0 {
		if cells := splitCells(text, c.delimiter); cells != nil {
			return cells
		}
		return strings.Split(text, string(c.delimiter)) // its quotation marks are only text
	}
	if c.starts == nil {
		return strings.Fields(text)
	}
	runes, cells := []rune(text), make([]string, len(c.starts))
	for i, start := range slices.Backward(c.starts) {
		if start = min(start, len(runes)); i == 0 {
			start = 0
		}
		if start > 0 && start < len(runes) && !unicode.IsSpace(runes[start-1]) && !unicode.IsSpace(runes[start]) {
			return strings.Fields(text) // the row is not aligned with the header
		}
		runes, cells[i] = runes[:start], strings.TrimFunc(string(runes[start:]), isPadding)
	}
	return cells
}
