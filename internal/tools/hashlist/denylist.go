package hashlist

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
)

var (
	// denylistLine matches a line that only a denylist has: an exception, a double hash or a name.
	denylistLine = regexp.MustCompile(`(?m)(^|\r)[ \t"]*([!+]/(ipfs|ipns)?/|//[[:alnum:]]{32}|/ipns/)`)
	// headerField matches the first line of a denylist's header, which is a mapping in YAML.
	headerField  = regexp.MustCompile(`^["']?[\w-]+["']? ?:(\s|$)`)
	versionField = regexp.MustCompile(`^["']?version["']? ?:\s*["']?([^\s"'#]+)`)
	// belowRoot finds what follows the CID in a path or a URL.
	belowRoot = regexp.MustCompile(rooted.String() + `[^/?#]*(/[^?#]*)?`)
)

// A Denylist is what an index can take from rules about content. It knows only whole blocks, and only by their second hash.
type Denylist struct {
	List
	// Excepted holds the hashes whose last rule starts with "!".
	Excepted []Item
	// These count the rules that it cannot apply.
	Paths, Names, DoubleHashes, Others int
}

// Unapplied counts the rules that an index cannot apply.
func (d *Denylist) Unapplied() int { return d.Paths + d.Names + d.DoubleHashes + d.Others }

// ReadDenylist reads a list in the compact denylist format (IPIP-383), or else one that Read takes.
func ReadDenylist(r io.Reader) (Denylist, error) {
	text, err := io.ReadAll(asText(r))
	if err != nil {
		return Denylist{}, err
	}
	rules, err := readRules(text)
	// A list of plain paths may be either kind. The other reader knows more ways to lay one out.
	mayBe := bytes.Contains(text, []byte("/ipfs/")) || bytes.Contains(text, []byte("---"))
	if err == nil && mayBe || errors.Is(err, errVersion) || denylistLine.Match(text) {
		return rules, err
	}
	list, err := Read(bytes.NewReader(text))
	d := Denylist{List: List{Titles: list.Titles}}
	for _, item := range list.Items {
		if root, whole := Root(item.Text); whole {
			d.Items = append(d.Items, Item{root, item.Hash})
		} else {
			d.Paths++
		}
	}
	return d, err
}

// Exceptions follows several denylists in order. It has the hashes whose last rule so far starts with "!".
type Exceptions map[string]Item

// Follow takes the next list.
func (e Exceptions) Follow(d *Denylist) {
	for _, item := range d.Items {
		delete(e, string(item.Hash))
	}
	for _, item := range d.Excepted {
		e[string(item.Hash)] = item
	}
}

// Root returns the CID in a text that Parse takes, and reports whether the text covers that block, and not only a path below it.
func Root(text string) (root string, whole bool) {
	text = strings.TrimSpace(text)
	if strings.HasPrefix(text, "/ipfs/") && strings.Count(text, "/") == len("//") { // the usual case, at a tenth of the cost
		root, _, _ = strings.Cut(text[len("/ipfs/"):], "?")
		return root, true
	}
	parts := belowRoot.FindStringSubmatch(text)
	if parts == nil {
		return text, true
	}
	last := len(parts) - 1
	below := parts[last]
	if below != "" && !strings.Contains(parts[0], "://") { // only in a URL do ? and # end a path
		below += text[len(parts[0]):]
	}
	return strings.Join(parts[1:last], ""), slices.Contains([]string{"", "/", "/*"}, below)
}

var (
	errVersion    = errors.New("only version 1 of the denylist format is known")
	errOpenHeader = errors.New("a header must end with a line of ---")
)

// readRules takes a header wherever one stands, since lists are often joined.
func readRules(text []byte) (d Denylist, _ error) {
	var header []Line
	var rules []blockRule
	sure := denylistLine.Match(text)
	for line, err := range plainLines(bytes.NewReader(text)) {
		if err != nil {
			return d, err
		}
		rule := strings.TrimFunc(line.Text, isPadding)
		switch {
		case rule == "---":
			if err := checkHeader(header); err != nil {
				return d, err
			}
			header, sure = nil, sure || header != nil
		case rule == "" || rule == "//" || strings.HasPrefix(rule, "// ") && !mentionsHash(rule):
		case rule[0] == '#':
			// In what may as well be a table, the other reader's doubts count.
			if comment, _ := isBlankOrComment(line.Text); !comment && mentionsHash(rule) && (!sure || strings.HasPrefix(line.Text, `"`)) {
				return d, line.fail(fmt.Errorf("%.100q may be a row or a comment: put a space after the #, and no quotes around it", line.Text))
			}
		case header != nil && !strings.ContainsAny(line.Text[:1], " \t-") && !headerField.MatchString(rule):
			return d, header[0].fail(errOpenHeader)
		case header != nil || headerField.MatchString(rule):
			header = append(header, line)
		case len(rules)+d.Unapplied() == 0 && len(d.Titles) < maxPreamble && !strings.Contains(rule, "/") && !mentionsHash(rule):
			d.Titles = append(d.Titles, line)
		default:
			if rules, err = d.appendRule(rules, rule); err != nil {
				return d, line.fail(err)
			}
		}
	}
	if header != nil {
		return d, header[0].fail(errOpenHeader)
	}
	decided := make(map[string]bool, len(rules))
	for _, r := range slices.Backward(rules) { // the last rule for a hash counts
		switch {
		case decided[string(r.Hash)]:
		case r.excepts:
			d.Excepted = append(d.Excepted, r.Item)
		default:
			d.Items = append(d.Items, r.Item)
		}
		decided[string(r.Hash)] = true
	}
	slices.Reverse(d.Items)
	slices.Reverse(d.Excepted)
	return d, nil
}

// checkHeader lets only the description have hashes. Rows with labels look like a header too.
func checkHeader(header []Line) error {
	describing := false
	for _, line := range header {
		if field := strings.TrimLeft(line.Text, "\uFEFF\"'"); headerField.MatchString(field) {
			describing = strings.HasPrefix(field, "description")
		}
		if !describing && mentionsHash(line.Text) {
			return line.fail(errors.New("this line is in a header, above a line of ---, and has a hash"))
		}
		if parts := versionField.FindStringSubmatch(line.Text); parts != nil && parts[1] != "1" {
			return line.fail(errVersion)
		}
	}
	return nil
}

// A blockRule is one about a whole block.
type blockRule struct {
	Item
	excepts bool
}

// appendRule takes one rule, with any hints or comment after it. It counts the rule in d if it is about anything else.
func (d *Denylist) appendRule(rules []blockRule, line string) ([]blockRule, error) {
	rule := strings.TrimLeft(line, "!+") // early lists marked an exception with "+"
	fields := wordsAndPaths(rule)
	if end := slices.Index(fields, "#"); end > 0 {
		fields = fields[:end]
	}
	if len(fields) == 0 {
		return rules, nil
	}
	if slices.ContainsFunc(fields[1:], isMention) {
		return nil, errors.New("a denylist has one rule on a line")
	}
	root, whole := Root(fields[0])
	switch {
	case strings.HasPrefix(root, "//"):
		d.DoubleHashes++
	case strings.HasPrefix(root, "/ipns/") || strings.HasPrefix(root, "ipns://"):
		d.Names++
	case strings.HasPrefix(root, "/") && !strings.HasPrefix(root, "/ipfs"):
		d.Others++
	default:
		item, ok := parseField(strings.TrimSuffix(root, "*"))
		if !ok {
			return nil, fmt.Errorf("%.100q is not a CID or a rule", fields[0])
		}
		if whole {
			return append(rules, blockRule{item, rule != line}), nil
		}
		d.Paths++
	}
	return rules, nil
}
