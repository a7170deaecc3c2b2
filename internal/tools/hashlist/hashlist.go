// Package hashlist reads content hashes in the forms in which people type and save them.
package hashlist

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"regexp"
	"strings"
	"unicode"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multibase"
	"github.com/multiformats/go-multihash"
	encoding "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// maxLine allows a JSON array of 250,000 CIDs on one line.
	maxLine = 16 << 20
	// maxText is longer than any hash in base 2. Decoding base58 takes quadratic time.
	maxText = 1024
	// minDigest keeps short words and numbers from passing for bare multihashes.
	minDigest = 16
)

var (
	// rooted finds the CID in an ipfs:// URL, an /ipfs/ path or a subdomain gateway's URL.
	rooted = regexp.MustCompile(`^(?i:ipfs://(?:ipfs/)?([^/?#]+)|https?://([^./]{40,})\.ipfs\.|(?:https?://[^/]+)?/?ipfs/([^/?#]+))`)
	// hashLike matches what was surely meant as a hash, even if it was cut short.
	hashLike = regexp.MustCompile(`^(Qm|baf)[[:alnum:]]{10}|[[:alnum:]]{32}|ip[fn]s(://|/)`)
)

// An Item is one hash of a list.
type Item struct {
	// Text is the hash as it was written.
	Text string
	Hash multihash.Multihash
}

// Parse returns the multihash in a CID of any version and base, a multihash in
// base58, hex or multibase, or an IPFS path or URL, whose root it takes.
func Parse(text string) (multihash.Multihash, error) {
	name := strings.TrimSpace(text)
	if len(name) > maxText {
		return nil, fmt.Errorf("%.40q... is too long for a CID", name)
	}
	if strings.ContainsAny(name, "/") {
		if parts := rooted.FindStringSubmatch(name); parts != nil {
			name = strings.Join(parts[1:], "")
		}
	}
	if c, err := cid.Decode(name); err == nil {
		return c.Hash(), nil
	}
	for _, decode := range []func(string) (multihash.Multihash, error){multihash.FromB58String, multihash.FromHexString, fromMultibase} {
		if h, err := decode(name); err == nil && len(h) >= 2+minDigest {
			return h, nil
		}
	}
	return nil, fmt.Errorf("%.100q is not a CID, a multihash or an /ipfs/ path", text)
}

func fromMultibase(text string) (multihash.Multihash, error) {
	_, data, err := multibase.Decode(text)
	if err != nil {
		return nil, err
	}
	return multihash.Cast(data)
}

// Read yields a list's hashes, and stops after the first error. A line holds
// only hashes, or one hash among other columns. Blank lines and lines that start
// with # are skipped, and so are titles and headers before the first hash.
func Read(r io.Reader) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		lines := bufio.NewScanner(transform.NewReader(r, encoding.BOMOverride(transform.Nop)))
		lines.Buffer(nil, maxLine)
		lines.Split(splitLines)
		begun := false
		for number := 1; lines.Scan(); number++ {
			items, err := parseLine(lines.Text(), begun)
			if err != nil {
				yield(Item{}, fmt.Errorf("line %d: %w", number, err))
				return
			}
			for _, item := range items {
				begun = true
				if !yield(item, nil) {
					return
				}
			}
		}
		switch err := lines.Err(); {
		case errors.Is(err, bufio.ErrTooLong):
			yield(Item{}, fmt.Errorf("a line is longer than %d MiB", maxLine>>20))
		case err != nil:
			yield(Item{}, err)
		case !begun:
			yield(Item{}, errors.New("the list holds no CID"))
		}
	}
}

// splitLines is bufio.ScanLines for which a lone carriage return also ends a line.
func splitLines(data []byte, atEOF bool) (int, []byte, error) {
	if i := bytes.IndexAny(data, "\r\n"); i >= 0 && i+1 < len(data) && data[i] == '\r' && data[i+1] != '\n' {
		return i + 1, data[:i], nil
	}
	return bufio.ScanLines(data, atEOF)
}

func isSeparator(r rune) bool {
	return unicode.IsSpace(r) || unicode.IsControl(r) || unicode.In(r, unicode.Cf, unicode.Quotation_Mark) || strings.ContainsRune(",;|[]{}`", r)
}

func parseLine(line string, begun bool) ([]Item, error) {
	if strings.HasPrefix(strings.TrimLeftFunc(line, isSeparator), "#") {
		return nil, nil
	}
	var items []Item
	var stray error
	for field := range strings.FieldsFuncSeq(line, isSeparator) {
		h, err := Parse(field)
		switch {
		case err == nil && (len(field) > minDigest || strings.HasPrefix(field, "baf")):
			items = append(items, Item{field, h})
		case err != nil && hashLike.MatchString(field):
			return nil, err
		case stray == nil:
			stray = fmt.Errorf("no CID in %.100q: start the line with # to skip it", line)
		}
	}
	switch {
	case stray != nil && len(items) > 1:
		return nil, fmt.Errorf("%d hashes among other columns: keep only the column to use", len(items))
	case len(items) == 0 && begun:
		return nil, stray
	}
	return items, nil
}
