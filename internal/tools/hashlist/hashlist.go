// Package hashlist reads content hashes in the forms in which people type and save them.
package hashlist

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multibase"
	"github.com/multiformats/go-multihash"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/hushdex/hushdex/internal/outside"
	"github.com/hushdex/hushdex/internal/seal"
)

// minDigest keeps short words and numbers from passing for bare multihashes.
const minDigest = 16

// rooted finds the CID in an ipfs:// URL, an /ipfs/ path or a subdomain gateway's URL.
var rooted = regexp.MustCompile(`^(?i:ipfs://(?:ipfs/)?([^/?#]+)|https?://([^./]{40,})\.ipfs\.|(?:https?://[^/]+)?/?ipfs/([^/?#]+))`)

// jsonStart tells JSON from a title in brackets, and from a list in brackets without quotes.
var jsonStart = regexp.MustCompile(`^\s*(\{\s*"|\[\s*["{[])`)

// An Item is one hash of a list.
type Item struct {
	// Text is the hash as it was written.
	Text string
	Hash multihash.Multihash
}

// Parse returns the multihash in a CID of any version and base, a multihash in
// base58, hex or multibase, or an IPFS path or URL, whose root it takes.
func Parse(text string) (multihash.Multihash, error) {
	return outside.Hash(strings.TrimSpace(text), parse)
}

// LookupError returns the error that counts for the lookup of a parsed hash. One that may be
// a bare digest is only ever taken from a CID, so it is no error that nobody has it.
func LookupError(err error) error {
	if errors.Is(err, seal.ErrBareDigest) {
		return nil
	}
	return err
}

func parse(text string) (multihash.Multihash, error) {
	name := text
	if strings.ContainsAny(name, "/") {
		if parts := rooted.FindStringSubmatch(name); parts != nil {
			if strings.ContainsFunc(text, isSeparator) && slices.ContainsFunc(words(text)[1:], isHash) {
				return nil, fmt.Errorf("%.100q has several hashes: give each by itself", text)
			}
			name = strings.Join(parts[1:], "")
		}
	}
	if c, err := cid.Decode(name); err == nil {
		return c.Hash(), nil
	}
	for _, decode := range []func(string) (multihash.Multihash, error){multihash.FromB58String, multihash.FromHexString, fromMultibase} {
		if h, err := decode(name); err == nil && isPlausible(h) {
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

// isPlausible keeps checksums from passing for bare multihashes: one in 500 has the right length byte.
func isPlausible(h multihash.Multihash) bool {
	decoded, err := multihash.Decode(h)
	return err == nil && decoded.Length >= minDigest && seal.IsHashFunction(decoded.Code)
}

// parseField is Parse for one field among others, where a short word may happen to decode as a CID.
func parseField(field string) (Item, bool) {
	if len(field) <= minDigest && !strings.HasPrefix(field, "baf") {
		return Item{}, false
	}
	hash, err := Parse(field)
	return Item{strings.TrimSpace(field), hash}, err == nil
}

// A List is what a file holds.
type List struct {
	Items []Item
	// Titles are the lines above the header or first row, which were passed over.
	Titles []Line
}

// A Line is a line of a file, or several if a quoted cell spans them. The first has Number 1.
type Line struct {
	Number int
	Text   string
}

func (l Line) fail(err error) error { return fmt.Errorf("line %d: %w", l.Number, err) }

func asText(r io.Reader) io.Reader { return transform.NewReader(r, unicode.BOMOverride(transform.Nop)) }

// ErrNotText replaces the error about some line of a binary file, which would be gibberish.
var ErrNotText = errors.New("the file is not text, or is damaged: save a list as plain lines, CSV or JSON, in UTF-8")

// Read reads a list in JSON or as lines of text. Every row must give a hash:
// the error names the first that does not.
func Read(r io.Reader) (List, error) {
	text := bufio.NewReader(asText(r))
	start, err := text.Peek(outside.MaxHashText)
	if err != nil && !errors.Is(err, io.EOF) {
		return List{}, err
	}
	read := readText
	if jsonStart.Match(start) {
		read = readJSON
	}
	binary := bytes.IndexByte(start, 0) >= 0
	list, err := read(text)
	if err != nil && binary {
		return List{}, ErrNotText
	}
	if err == nil && len(list.Items) == 0 {
		err = errors.New("the list holds no CID")
	}
	return list, err
}
