// Package site runs the lab on many machines. The operator gives every machine the same command,
// with the same lists of hosts, and each does its own part. None starts or stops anything on another.
package site

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// maxHosts bounds a list, and so what a slip in a range can cost.
const maxHosts = 10_000

// Hosts is a list of names or addresses. Its order decides zones and shares, so a list grows only at its end.
type Hosts []string

var hostPattern = regexp.MustCompile(`^([\w.-]*)(?:\[(\d+)-(\d+)\]([\w.-]*))?$`)

func (h *Hosts) String() string { return strings.Join(*h, ",") }

// Type names the form of a flag's value.
func (*Hosts) Type() string { return "hosts" }

// Set parses a flag's value, such as h[3-74],h[080-099].example,10.0.0.7. A range keeps the width of its first number.
func (h *Hosts) Set(text string) error {
	*h = nil
	for item := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' }) {
		m := hostPattern.FindStringSubmatch(item)
		if m == nil {
			return fmt.Errorf("%q is neither a host nor a range such as h[3-74]", item)
		}
		if m[2] == "" {
			*h = append(*h, item)
			continue
		}
		first, firstErr := strconv.Atoi(m[2])
		last, lastErr := strconv.Atoi(m[3])
		if errors.Join(firstErr, lastErr) != nil || last < first || last-first >= maxHosts-len(*h) {
			return fmt.Errorf("%q must rise, and a list has at most %d hosts", item, maxHosts)
		}
		for n := range last - first + 1 {
			*h = append(*h, fmt.Sprintf("%s%0*d%s", m[1], len(m[2]), first+n, m[4]))
		}
	}
	if len(slices.Compact(slices.Sorted(slices.Values(*h)))) < len(*h) {
		return errors.New("it names a host twice")
	}
	return nil
}

// each returns every host between a prefix and a port.
func (h Hosts) each(prefix string, port int) []string {
	all := make([]string, len(h))
	for i, host := range h {
		all[i] = fmt.Sprintf("%s%s:%d", prefix, host, port)
	}
	return all
}
