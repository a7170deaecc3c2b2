package hashlist_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"
	"golang.org/x/text/encoding/unicode"

	"github.com/hushdex/hushdex/internal/platform/fuzzing"
	"github.com/hushdex/hushdex/internal/tools/hashlist"
)

// cids replaces $A to $E with CIDs, $a with the first in its other version, and $H with a double hash.
var cids = func() *strings.Replacer {
	var pairs []string
	for _, name := range []string{"$A", "$B", "$C", "$D", "$E"} {
		hash, _ := multihash.Sum([]byte(name), multihash.SHA2_256, -1)
		pairs = append(pairs, name, cid.NewCidV1(cid.Raw, hash).String())
		if name == "$A" {
			pairs = append(pairs, "$a", hash.B58String(), "$H", hash.HexString()[4:])
		}
	}
	return strings.NewReplacer(pairs...)
}()

func readDenylist(text string) string {
	d, err := hashlist.ReadDenylist(strings.NewReader(text))
	if err != nil {
		return err.Error()
	}
	var names []string
	for _, item := range d.Items {
		names = append(names, item.Text)
	}
	for _, item := range d.Excepted {
		names = append(names, "!"+item.Text)
	}
	return fmt.Sprint(names, d.Paths, d.Names, d.DoubleHashes, d.Others)
}

const denylist = `version: 1
name: "Harbour list"
description: |
  Not a rule:
  /ipfs/$E
hints:
  gateway_status: 410
---
# A 5" disk
/ipfs/$A
/ipfs/$B/* court:x # replaces $E
/ipfs/$C/
/ipfs/$D/photo.jpg
/ipfs/$D/dir/*
!/ipfs/$D/dir/ok
/ipns/bad.example
//$H
//$a
/ipld/$E
`

func TestADenylistAsPeopleSaveIt(t *testing.T) {
	text, want := cids.Replace(denylist), cids.Replace("[$A $B $C] 3 1 2 1")
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	_, body, _ := strings.Cut(text, "---\n")
	for name, saved := range map[string]string{
		"as it is":               text,
		"on Windows":             "\uFEFF" + strings.ReplaceAll(text, "\n", "\r\n"),
		"by PowerShell":          utf16,
		"with trailing spaces":   strings.ReplaceAll(text, "\n", " \t\n"),
		"with a document's mark": "---\n" + text,
		"without a header":       strings.TrimSpace(body),
		"indented":               strings.ReplaceAll(body, "\n", "\n  "),
		"from a spreadsheet":     "Rule,Note\n" + strings.ReplaceAll(body, "\n", ",\n"),
		"after another list":     "name: empty\n---\n\uFEFF" + text,
	} {
		if got := readDenylist(saved); got != want {
			t.Errorf("%s: %s", name, got)
		}
	}
}

func TestDenylistRules(t *testing.T) {
	for text, want := range map[string]string{
		"/ipfs/$A\n/ipfs/$B\n!/ipfs/$a\n":                 "[$B !$a] 0 0 0 0",
		"!/ipfs/$A\n/ipfs/$a\n/ipfs/$B/*\n+/ipfs/$B\n":    "[$a !$B] 0 0 0 0",
		"/ipfs/$A/only/this\n":                            "[] 1 0 0 0",
		"//$H\n":                                          "[] 0 0 1 0",
		"$A\n$B $C\n":                                     "[$A $B $C] 0 0 0 0",
		"/ipfs/$A /ipfs/$B\n":                             "[$A $B] 0 0 0 0",
		"name,cid\na,$A\nb,https://h.example/ipfs/$B/x\n": "[$A] 1 0 0 0",
		"https://$A.ipfs.h.example/\nipfs://$B/x?y\n":     "[$A] 1 0 0 0",
		`["/ipfs/$A", "/ipfs/$B/x"]`:                      "[$A] 1 0 0 0",
		"Notice: March\n$A\n---\n$B\n":                    "[$A $B] 0 0 0 0",
		"/ipfs/$A/[id].html\n/ipfs/$B/,x\n/ipfs/$C/*,note\n!/ipfs/$C/'s\n":   "[$C] 3 0 0 0",
		"ipfs://$A/[id].html\nipfs://$B\n":                                   "[$B] 1 0 0 0",
		"https://h.example/ipfs/$A?from=/x\n":                                "[$A] 0 0 0 0",
		"https://$A.ipfs.h[.]example/x.html\nhttps://$B.ipfs.h[.]example/\n": "[$B] 1 0 0 0",
		"https://$A.ipfs.h (.) example/x.html\n$B\n":                         "[$B] 1 0 0 0",
		"notice-1: $A\n---\n$B\n":                                            "[$A $B] 0 0 0 0",
		"ticket,url\n\"#1\",/ipfs/$A\n,/ipfs/$B\n":                           "[$A $B] 0 0 0 0",
		"name: x\n---\n#see /ipfs/$B\n/ipfs/$A\n":                            "[$A] 0 0 0 0",
		"/ipfs/$A/#1.mp3\n/ipfs/$B/?.html\n/ipfs/$C/*\n!/ipfs/$C/#notes\n":   "[$C] 3 0 0 0",
		"/ipfs/$A\ncase-7,/ipfs/$B/[1].txt\n":                                "[$A] 1 0 0 0",
		"version: 2\n---\n/ipfs/$A\n":                                        "line 1: only version 1 of the denylist format is known",
		"version: 1\n/ipfs/$A\n//$H\n":                                       "line 1: a header must end with a line of ---",
		"//$H\n/ipfs/bafybeicut\n":                                           `line 2: "/ipfs/bafybeicut" is not a CID or a rule`,
		"//$H\n/ipfs/$A /ipfs/$B\n":                                          "line 2: a denylist has one rule on a line",
	} {
		if got := readDenylist(cids.Replace(text)); got != cids.Replace(want) {
			t.Errorf("%q gives %s, want %s", text, got, want)
		}
	}
}

func FuzzReadDenylist(f *testing.F) {
	f.Add(cids.Replace(denylist))
	f.Fuzz(func(t *testing.T, text string) {
		defer fuzzing.Bound(t, len(text))()
		d, err := hashlist.ReadDenylist(strings.NewReader(text))
		for i := 0; err == nil && i < len(d.Items); i++ {
			if hash, err := hashlist.Parse(d.Items[i].Text); err != nil || string(hash) != string(d.Items[i].Hash) {
				t.Errorf("%q does not name its hash: %v", d.Items[i].Text, err)
			}
		}
	})
}
