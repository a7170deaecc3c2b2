package hashlist

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// maxPreamble is how many lines may come before the first hash.
const maxPreamble = 100

var (
	// kuboRow finds the CID in a row of `ipfs add`, `pin ls` or `ls`. The rest is a name, which may hold anything.
	kuboRow = regexp.MustCompile(`^(?:added ([[:alnum:]]{8,})(?: |$)|([[:alnum:]]{8,}) (?:recursive|direct|indirect)\b|([[:alnum:]]{46,}) +(?:\d+ |- .*/$))`)
	// laterKuboRow finds what kuboRow does, in the rest of a line.
	laterKuboRow = regexp.MustCompile(` (?:added ([[:alnum:]]{46,})|([[:alnum:]]{46,}) (?:recursive|direct|indirect)\b|([[:alnum:]]{46,}) +(?:\d+|-) )`)
	// kuboHeader is that of `ipfs ls -v`.
	kuboHeader = regexp.MustCompile(`^Hash +Size +Name *$`)
	// damagedCID matches a word that was surely meant as a CID, if it is not one.
	damagedCID = regexp.MustCompile(`^((Qm|baf[ykg])[[:alnum:]]{10,}$|/?ip[fn]s(://|/(Qm|baf|k51)))`)
	// rule matches the line under the header of a Markdown or SQL table.
	rule = regexp.MustCompile(`^[-=+|: ]*(---|===)[-=+|: ]*$`)
	// defangedDot matches the ways in which an abuse report writes a host's dot.
	defangedDot = regexp.MustCompile(` *[\[({](\.|(?i:dot))[\])}] *`)
	// formulaError matches what a spreadsheet leaves in place of a value.
	formulaError = regexp.MustCompile(`^#(N/A|[A-Z/0]+[!?])`)

	// labels match the name of a column or field of hashes, the surest first.
	labels = []*regexp.Regexp{
		regexp.MustCompile(`^(?i:cids?|multihash(es)?|/)$`),
		regexp.MustCompile(`(^|[^[:alpha:]])(?i:cids?|multihash(es)?)([^[:alpha:]]|$)|[a-z](Cid|CID)`),
		regexp.MustCompile(`(?i:hash(es)?)([^a-z]|$)|^(?i:refs?)$`),
	}
	// exactLabel matches a name that leaves no doubt which hash of several is meant, as `piece_cid` or a title would.
	exactLabel = regexp.MustCompile(`^(?i:cid|(multi)?hash|ref|/)$`)
	// sureHeader matches a line that is a header beyond doubt. Any other that is taken for one is reported.
	sureHeader = regexp.MustCompile(`(?i)(^|[\s,;|"'_])(cids?|(multi)?hash(es)?|refs?)([\s,;|"']|$)`)
	// headerWord matches a word by which a line is known for a header.
	headerWord = regexp.MustCompile(`(?i)cids?\b|\bcid|hash|ipfs|\b(refs?|roots?|keys?|ids?|identifiers?|content|ur[il]s?|links?|address)\b`)
)

func readText(r io.Reader) (List, error) {
	var (
		list     List
		preamble []Line
		rows     *layout
	)
	for line, err := range lines(r) {
		if err != nil {
			return List{}, err
		}
		skip, err := isBlankOrComment(line.Text)
		if err != nil {
			return List{}, line.fail(err)
		}
		if skip || rows != nil && line.Text == rows.header {
			continue
		}
		if rows == nil {
			if !mentionsHash(line.Text) {
				if len(preamble) == maxPreamble {
					return List{}, noHash(preamble[0])
				}
				preamble = append(preamble, line)
				continue
			}
			rows, list.Titles, err = findLayout(preamble, line)
			if err != nil {
				return List{}, err
			}
		}
		items, err := rows.parse(line)
		if err != nil {
			return List{}, err
		}
		list.Items = append(list.Items, items...)
	}
	if rows == nil && len(preamble) > 0 {
		return List{}, noHash(preamble[min(findHeader(preamble)+1, len(preamble)-1)])
	}
	return list, nil
}

func noHash(line Line) error {
	return line.fail(fmt.Errorf("no CID in %.100q: to skip the line, put \"# \" before it", line.Text))
}

func isSeparator(r rune) bool {
	return isPadding(r) || strings.ContainsRune(",;|[]{}", r)
}

func isPadding(r rune) bool {
	return unicode.IsSpace(r) || unicode.IsControl(r) || unicode.In(r, unicode.Cf, unicode.Quotation_Mark) || r == '`'
}

func words(text string) []string { return strings.FieldsFunc(text, isSeparator) }

func isHash(word string) bool {
	_, ok := parseField(word)
	return ok
}

func onlyHashes(text string) bool {
	return !slices.ContainsFunc(words(text), func(word string) bool { return !isHash(word) })
}

func isHashOrDamaged(word string) bool { return isHash(word) || damagedCID.MatchString(word) }

// isBlankOrComment fails for a line that may as well be a row whose first cell starts with #.
func isBlankOrComment(text string) (bool, error) {
	bare := strings.TrimLeftFunc(text, isSeparator)
	if !strings.HasPrefix(bare, "#") {
		return bare == "" || rule.MatchString(text), nil
	}
	unquoted := strings.HasPrefix(strings.TrimSpace(text), "#")
	fields := words(bare[1:])
	switch first := slices.IndexFunc(fields, isHash); {
	case formulaError.MatchString(bare):
		return false, nil
	case !mentionsHash(bare[1:]):
		return true, nil
	case unquoted && (strings.IndexFunc(bare[1:], unicode.IsSpace) == 0 || first == 0 && strings.HasPrefix(bare[1:], fields[0])):
		return true, nil
	case unquoted:
		return false, fmt.Errorf("%.100q may be a row or a comment: put its first cell in quotes, or a space after the #", text)
	}
	return false, nil
}

// A layout says where a file's rows have their hash.
type layout struct {
	header string
	// If delimiter is set, a row of width cells has its hash in cell number column, from 0.
	delimiter     rune
	width, column int
	// named, if set, takes the place of those.
	named *namedColumn
}

// findHeader returns the index of the header among the lines before the first hash, or -1.
func findHeader(preamble []Line) int {
	header := -1
	for i, line := range preamble {
		cells := strings.FieldsFunc(line.Text, func(r rune) bool { return r != ' ' && isSeparator(r) })
		if slices.ContainsFunc(cells, func(cell string) bool { return cell != "/" && labels[0].MatchString(strings.TrimSpace(cell)) }) {
			return i
		}
		if headerWord.MatchString(strings.ReplaceAll(line.Text, "_", " ")) {
			header = i
		}
	}
	return header
}

// findLayout works out the layout from the first row that has a hash, and the
// lines before it. It fails if one of those may be a row whose hash is missing.
func findLayout(preamble []Line, first Line) (_ *layout, titles []Line, _ error) {
	l := &layout{}
	var cells []string
	for _, delimiter := range delimiters {
		split := splitCells(first.Text, delimiter)
		if len(split) > max(len(cells), 1) && slices.ContainsFunc(split, isHashOrDamaged) {
			l.delimiter, cells = delimiter, split
		}
	}
	header := findHeader(preamble)
	if header >= 0 {
		l.header, titles = preamble[header].Text, preamble[:header]
		if !sureHeader.MatchString(l.header) {
			titles = preamble[:header+1]
		}
		if header+1 < len(preamble) {
			return nil, nil, noHash(preamble[header+1])
		}
		if kuboHeader.MatchString(l.header) {
			return &layout{header: l.header}, titles, nil
		} else if l.named = findNamedColumn(preamble[header], first.Text, l.delimiter != 0); l.named != nil {
			return l, titles, nil
		}
	} else {
		// With no header to set it apart, a title is a phrase that cannot be a row of this file.
		titles = preamble
		for _, line := range preamble {
			if len(words(line.Text)) < 2 || strings.ContainsAny(line.Text, delimiters) || l.delimiter == 0 && !onlyHashes(first.Text) {
				return nil, nil, noHash(line)
			}
		}
	}
	if l.delimiter == 0 {
		return l, titles, nil
	}
	names := splitCells(l.header, l.delimiter)
	l.width, l.column = len(cells), findOnly(cells, isHash)
	if len(names) == l.width && l.column >= 0 && names[l.column] == "" {
		return nil, nil, noHash(preamble[header])
	}
	if l.column < 0 || findOnly(cells, func(cell string) bool { return cell != "" }) >= 0 {
		l.delimiter = 0
	}
	return l, titles, nil
}

// findOnly returns the index of the only text that matches, or -1.
func findOnly(texts []string, matches func(string) bool) int {
	i := slices.IndexFunc(texts, matches)
	if slices.ContainsFunc(texts[i+1:], matches) {
		return -1
	}
	return i
}

// findLabel returns the index of the one name that most surely stands for a hash, or -1.
func findLabel(names []string) int {
	for _, label := range labels {
		if slices.ContainsFunc(names, label.MatchString) {
			return findOnly(names, label.MatchString)
		}
	}
	return -1
}

// splitCells returns nothing for a line that is not valid CSV.
func splitCells(text string, delimiter rune) []string {
	cells := strings.Split(text, string(delimiter))
	if strings.Contains(text, `"`) {
		reader := csv.NewReader(strings.NewReader(text))
		reader.Comma, reader.TrimLeadingSpace = delimiter, delimiter != '\t'
		var err error
		cells, err = reader.Read()
		if err != nil {
			return nil
		}
	}
	for i, cell := range cells {
		cells[i] = strings.TrimFunc(cell, isPadding)
	}
	return cells
}

func (l *layout) parse(line Line) ([]Item, error) {
	if l.named != nil {
		return l.named.parse(line)
	}
	if l.delimiter != 0 {
		if cells := splitCells(line.Text, l.delimiter); len(cells) == l.width {
			return parseCells(line, cells, l.delimiter, l.column, false)
		}
	}
	if item, ok := parseField(line.Text); ok && !strings.ContainsFunc(item.Text, isSeparator) {
		return []Item{item}, nil
	}
	// Under another header than its own, a hash and a number are no sign of `ipfs ls`.
	if parts := kuboRow.FindStringSubmatch(line.Text); parts != nil && (parts[3] == "" || l.header == "" || kuboHeader.MatchString(l.header)) {
		if joinsKuboRows(line.Text) {
			return nil, line.fail(errors.New("it has several rows: put each on a line of its own"))
		}
		return parseWords(line, []string{strings.Join(parts[1:], "")})
	}
	return parseWords(line, wordsAndPaths(line.Text))
}

// joinsKuboRows reports whether what would be one row's name has another row, as `echo $pins` gives it.
func joinsKuboRows(text string) bool {
	return len(text) > 2*wholeHash &&
		slices.ContainsFunc(laterKuboRow.FindAllStringSubmatch(text, -1), func(parts []string) bool { return isHash(strings.Join(parts[1:], "")) })
}

var errSeveral = errors.New(`several hashes among other columns: keep only the column to use, or name it "cid" in a header`)

// parseCells reads one column of a row. Unless exact is set, the others must have no hash.
func parseCells(line Line, cells []string, delimiter rune, column int, exact bool) (items []Item, err error) {
	cell := cells[column]
	if item, ok := parseField(cell); ok && !slices.ContainsFunc(words(cell)[1:], isMention) {
		items = []Item{item}
	} else if items, err = parseWords(line, wordsAndPaths(cell)); err != nil {
		return nil, err
	}
	for i, other := range cells {
		mayBeRows := strings.Contains(other, "\n") && (delimiter == 0 || strings.ContainsRune(other, delimiter))
		switch {
		case i == column || exact && !mayBeRows || !mentionsHash(other, items...):
		case mayBeRows:
			return nil, line.fail(errors.New("a quotation mark joins rows that have hashes"))
		default:
			return nil, line.fail(errSeveral)
		}
	}
	return items, nil
}

// wordsAndPaths is words, but keeps a path whole whose first name starts with a separator, or whose host is written as `a[.]b`. It would otherwise stand for its root.
func wordsAndPaths(text string) (all []string) {
	if strings.ContainsAny(text, "[({") {
		text = defangedDot.ReplaceAllString(text, "[.]")
	}
	for field := range strings.FieldsSeq(text) {
		parts := words(field)
		for i, part := range parts[:max(len(parts)-1, 0)] {
			if !isHash(part) || slices.ContainsFunc(parts[i+1:], isMention) {
				continue
			}
			whole := field[strings.LastIndex(field, part):]
			if rest := whole[len(part):]; strings.HasSuffix(part, "/") || strings.IndexAny(rest, "[{") == 0 && strings.Contains(rest, "/") {
				parts = append(parts[:i], whole)
				break
			}
		}
		all = append(all, parts...)
	}
	return all
}

// parseWords reads a row that holds only hashes, or one hash among other words. A # after a hash starts a comment.
func parseWords(line Line, fields []string) ([]Item, error) {
	var items []Item
	var others []string
	for _, word := range fields {
		if word == "#" && len(items) > 0 {
			break
		}
		item, ok := parseField(word)
		switch {
		case ok:
			items = append(items, item)
		case damagedCID.MatchString(word):
			return nil, line.fail(fmt.Errorf("%.100q is not a whole CID", word))
		default:
			others = append(others, word)
		}
	}
	if len(others) > 0 && len(items) > 1 {
		return nil, line.fail(errSeveral)
	}
	if i := slices.IndexFunc(others, func(word string) bool { return mentionsHash(word, items...) }); i >= 0 {
		return nil, line.fail(fmt.Errorf("%.100q has a CID in it, but is none: leave only the CID", others[i]))
	}
	if len(items) == 0 {
		return nil, noHash(line)
	}
	return items, nil
}
