package hashlist

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multibase"
	"github.com/multiformats/go-multihash"
	"golang.org/x/text/encoding/unicode"

	"github.com/hushdex/hushdex/internal/platform/fuzzing"
)

var (
	hash, _ = multihash.Sum([]byte("content"), multihash.SHA2_256, -1)
	v0, v1  = cid.NewCidV0(hash).String(), cid.NewCidV1(cid.Raw, hash).String()
)

// checksum is a SHA-256 digest whose second byte happens to be the length of the rest.
var checksum = "7b1e" + strings.Repeat("ab", 30)

func TestParseTakesEveryForm(t *testing.T) {
	forms := []string{
		v0, " " + v1 + "\n", hash.HexString(), "f" + hash.HexString(), "ipfs://" + v1, "/ipfs/" + v0 + "/a/b.txt", "ipfs://" + v0 + "?filename=a",
		"https://gateway.example/ipfs/" + v1 + "#top", "https://" + v1 + ".ipfs.gateway.example/ipfs/other",
	}
	for base := range multibase.EncodingToStr {
		if base != multibase.Identity {
			forms = append(forms, cid.NewCidV1(cid.Raw, hash).Encode(multibase.MustNewEncoder(base)))
		}
	}
	for _, form := range forms {
		if got, err := Parse(form); err != nil || !bytes.Equal(got, hash) {
			t.Errorf("%q gave %x, %v", form, got, err)
		}
	}
	for _, form := range []string{"", "11", "0000", v1[:50], hash.HexString()[4:], "/ipns/" + v1, checksum, "ipfs://",
		"https://" + v1 + ".ipfs.h.example\nhttps://" + v1 + ".ipfs.h.example", "/ipfs/" + v0 + "/a /ipfs/" + v1} {
		if got, err := Parse(form); err == nil {
			t.Errorf("%q gave %x", form, got)
		}
	}
}

// fill puts distinct CIDs in place of $A, $B and $C, and the start of one in place of $CUT.
var fill = strings.NewReplacer("$CUT", v0[:20], "$A", v0, "$B", cidOf("b"), "$C", cidOf("c"), "$SUM", checksum).Replace

func cidOf(content string) string {
	hash, _ := multihash.Sum([]byte(content), multihash.SHA2_256, -1)
	return cid.NewCidV1(cid.Raw, hash).String()
}

func TestReadTakesListsAsPeopleSaveThem(t *testing.T) {
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(fill("$A\r\n$B\r\n"))
	for name, text := range map[string]string{
		"plain":                "$A\n$B",
		"one line":             "$A, $B",
		"PowerShell":           utf16,
		"BOM and CR":           "\ufeff$A\r$B\r",
		"comments":             "# $C\n#$C\n# a.txt,$C\n\n$A # was $C\n  \n$B\n",
		"one column":           "CID\n$A\n$B\n",
		"spreadsheet":          "name;cid;size\n\"a b\";\"$A\";12\n;;\nc;$B;0000\n",
		"no header":            "a.txt,$A\nb, c.txt,$B\n",
		"named after a CID":    "name,cid\n$C,$A\n$CUT,$B\n",
		"two CID columns":      "piece_cid\tcid\tsize\n$C\t$A\t1\n$C\t$B\t2\n",
		"a longer name":        "name,root_cid\na,$A\nb,$B\n",
		"checksums":            "$SUM,$A\n$SUM,$B\n",
		"a name with #":        "name,cid\n\"#1.txt\",$A\nb #2,$B\n",
		"a cell of two rows":   "cid,note\n$A,\"see\n$C\"\n$B,5\" disk\n",
		"two files joined":     "name,cid\na,$A\nname,cid\nb,$B\n",
		"Markdown":             "| name | CID |\n|---|---|\n| a | `$A` |\n| b | $B |\n",
		"ipfs add":             "added $A site/main.0123456789abcdef0123456789abcdef01234567.js\nadded $B site/a,\"b $C\n",
		"ipfs add of a CID":    "added $A $C\nadded $B ipfs/$CUT\n",
		"ipfs pin ls":          "$A recursive copy of $C\n$B indirect through $C\n",
		"ipfs ls -v":           "Hash  Size Name\n$A 2    $C\n$B -    sub/\n",
		"JSON":                 `["$A", "$B"]`,
		"pin ls in JSON":       `{"Keys":{"$A":{"Type":"recursive","Name":"$C"},"$B":{"Type":"indirect","Name":""}}}`,
		"refs in JSON":         `{"Ref":"$A","Err":""}` + "\n" + `{"Ref":"$B","Err":""}`,
		"the API's add":        `{"Name":"$C","Hash":"$A","Size":"9"}` + "\n" + `{"Name":"b","Hash":"$B","Size":"9"}`,
		"DAG-JSON links":       `[{"/":"$A"},{"name":"b","cid":{"/":"$B"}}]`,
		"pinning service":      `{"count":2,"results":[{"status":"pinned","pin":{"cid":"$A"}},{"pin":{"name":"b","cid":"$B"}}]}`,
		"names to CIDs":        `{"hash.js":"$A","b.txt":"$B"}`,
		"a path named /":       `{"/":"$A","/b":"$B"}`,
		"a name like a label":  `{"refs":"$A","hashbrown":"$B"}`,
		"a root and its files": `{"cid":"$A","files":{"b.txt":"$B"}}`,
		"rows with two CIDs":   `[{"cid":"$A","parent":"$C"},{"cid":"$B","parent":"$C"}]`,
		"a URL of the row's":   `[{"cid":"$A","url":"https://h.example/ipfs/$A"},{"cid":"$B"}]`,
		"named after its CID":  "$A.car,$A\n$B.car,$B\n",
		"rows as arrays":       `[["a","$A"],["b","$B"]]`,
	} {
		list, err := Read(strings.NewReader(fill(text)))
		var got []string
		for _, item := range list.Items {
			got = append(got, item.Text)
		}
		if err != nil || !slices.Equal(got, []string{fill("$A"), fill("$B")}) || len(list.Titles) > 0 {
			t.Errorf("%s: got %q under %v, %v", name, got, list.Titles, err)
		}
	}
}

func TestReadReportsTheTitlesThatItSkips(t *testing.T) {
	for text, want := range map[string]string{
		"My files\n\n$A\n":                       "[{1 My files}]",
		"content.zip,pending\na.txt,$A\n":        "[{1 content.zip,pending}]",
		"My files\na.txt,$A\n":                   "[{1 My files}]",
		"CID export;;\n2026;;\nname;cid\na;$A\n": "[{1 CID export;;} {2 2026;;}]",
	} {
		if list, err := Read(strings.NewReader(fill(text))); err != nil || len(list.Items) != 1 || fmt.Sprint(list.Titles) != want {
			t.Errorf("%q gave %v, %v", text, list, err)
		}
	}
}

func TestReadNamesTheRowThatItCannotUse(t *testing.T) {
	for text, want := range map[string]string{
		"name,cid\na.txt,n/a\nb.txt,\nc.txt,$A\n":    `line 2: no CID in "a.txt,n/a"`,
		"name,cid\nb.txt,\nc.txt,$A\n":               "line 2",
		"name,cid\na.txt,no cid\nc.txt,$A\n":         "line 2",
		"name,cid\na.txt,n/a\n":                      "line 2",
		"name,cid\n$B,n/a\nc.txt,$A\n":               "line 2",
		"a.txt,pending\nc.txt,$A\n":                  "line 1",
		"a.txt,\nc.txt,$A\n":                         "line 1",
		"a.txt failed\nc.txt $A\n":                   "line 1",
		"a.txt,$A\n$B,n/a\n":                         "line 2",
		"8\xa2eroots\x81\xd8*X#\x00\x12 ":            "is not text",
		"PK\x03\x04\x14\x00\x06\x00":                 "is not text",
		"cid,name\n$A,a.t\x00\x00\x00":               "is not text",
		strings.Repeat("$A\n", 200) + "\x00\x00\n$B": "line 201: it has zero bytes",
		"$A recursive $B recursive":                  "several rows",
		"$A indirect through $C $B direct":           "several rows",
		"added $A a.txt added $B b.txt":              "several rows",
		"$A 10 a.txt $B 20 b.txt":                    "several rows",
		"n/a\n$A\n":                                  "line 1",
		"$A\n#N/A\n":                                 "line 2",
		"name,cid\n#1.txt,$A\n":                      "line 2: \"#1.txt",
		"$CUT\n$B":                                   "line 1",
		"$A $CUT":                                    "not a whole CID",
		"added $CUT $B":                              "line 1",
		"$A\r\n\r\noops\r\n":                         "line 3",
		"https://h.example/ipfs/$CUT\n$A":            "line 1",
		"CID:$A\n$B":                                 "line 1",
		"content.zip,\nb.zip,$A":                     "line 1",
		"Takedown CIDs, March\n$A, $B":               "keep only the column",
		"CIDs, March\n$A, $B":                        "keep only the column",
		"root,piece_cid\n$A,$B":                      "keep only the column",
		`[{"piece_cid":"$A","root":"$B"},{"piece_cid":"$C","root":"$B"}]`: "beside",
		"$B[.]ipfs[.]h[.]example/x.html":                                  "has a CID in it",
		"$B [.] ipfs [.] h [dot] example/x.html":                          "has a CID in it",
		"a,$A,x\nb,$B,$C":                                                 "line 2",
		"name,note,cid\na,\",$A\nb,\",$B":                                 "line 2",
		`[{"cid":"$A","parent":"$B"}]`:                                    "beside",
		`{"$A":"$B"}`:                                                     "beside",
		"a,$A,$B":                                                         "keep only the column",
		"$A,\"open\n$B,b\n":                                               "line 1: a quotation mark",
		"title\n# nothing more\n":                                         "no CID",
		"":                                                                "no CID",
		"[\n\"n/a\",\n\"$A\"]":                                            `line 2: "n/a"`,
		`["$A", null]`:                                                    "no CID",
		`["$A", "$B"`:                                                     "unexpected EOF",
		`["$A"] oops`:                                                     "not valid JSON",
		`{"Keys":{"$A":{},"oops":{}}}`:                                    `"oops"`,
		`[{"name":"a"},{"name":"b","cid":"$A"}]`:                          "no CID",
		`[{"name":"$B","cid":""},{"cid":"$A"}]`:                           `"" is not a CID`,
		`{"a.txt":"n/a","b.txt":"$A"}`:                                    `"n/a"`,
		`{"a":{"cid":null},"b":{"cid":"$A"}}`:                             "no CID",
		`{"Ref":"$A"}` + "\n" + `{"Ref":"","Err":"not found"}`: "line 2",
		strings.Repeat("[", 1000):                              "nested",
	} {
		if _, err := Read(strings.NewReader(fill(text))); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.80q gave %v, want %q", text, err, want)
		}
	}
}

func TestAHeaderHoldsForEveryRow(t *testing.T) {
	aligned := func(rows ...string) (text string) {
		for _, row := range rows {
			for cell := range strings.SplitSeq(fill(row), ",") {
				text += fmt.Sprintf("%-62s", cell)
			}
			text = strings.TrimRight(text, " ") + "\n"
		}
		return text
	}
	for _, text := range []string{
		"cid,root,note\n$A,$C,x\n$B,$C\n",
		"cid,root,note\n$A,$C\n$B\n",
		"cid,note\n$A,one, two\n$B,x\n",
		"root,cid\n$C,$A,\n$C,$B,\n",
		"root,cid,note\n$C,$A,5\" disk\n$C,$B,x\n",
		"cid\tseen_in\n$A\t$C,$C,$C\n$B\t$C\n",
		"piece size cid\n$C 12 $A\n$C 12 $B\n",
		"piece  size  cid\n$C  12  $A\n$C  12  $B\n",
		aligned("piece,size,cid", "$C,12,$A", "$C,,$B"),
		aligned("Name,Piece CID,CID,Note", "é b.txt,$C,$A,x y", ",$C,$B"),
		aligned("name,root,cid,note", "a,$C,$A,x") + fmt.Sprintf("%-56s%-62s$B\n", "ログイン 画面", fill("$C")),
		aligned("имя,cid,note", "страница,$A,two words", "Bob’s page,$B,x"),
		"name    cid\na.txt   $A\nlonger-name.txt $B\n",
		"List of CIDs\n$A $B\n",
		"My CIDs\n$A a.txt\n$B b.txt\n",
		"Pinned hash list\n$A recursive\n$B recursive\n",
		"Export by CID\n$A\n$B\n",
	} {
		list, err := Read(strings.NewReader(fill(text)))
		if err != nil || len(list.Items) != 2 || list.Items[0].Text != fill("$A") || list.Items[1].Text != fill("$B") {
			t.Errorf("%q gave %v, %v", text, list.Items, err)
		}
	}
	for _, text := range []string{
		"root,cid\n$C,$A\n$C\n",
		"note,root,cid\nx,$C,$A\none, two,$C,\n",
		"cid,note\n$A,x\n$B,$C,x\n",
		"root,cid\n$C,$A\n$C;$B\n",
		"piece size cid\n$C 12 $A\n$C 12\n",
		"\nCID export\n$A $B\n",
		"\npiece_cid size payload_cid\n$C 12 $A\n",
		aligned("piece,size,cid", "$C,12,$A", "$C,12,"),
		aligned("cid,root", "$A,$C", ",$C"),
		aligned("cid,root,  size", "$A,$C,123456", ",$C,123456"),
		aligned("name,root,cid", "a,$C,$A", "Bob’s page,$C,"),
		aligned("name,cid,root,note", "a,$A,$C,x", "страница,,$C,two words"),
		aligned("name,root,cid", "a,$C,$A") + "my file $C\n",
		"name,root,cid,note\na,$C,$A,x\nb, c,$C,$B\n",
		"\nname root cid note\nmy file $C $A\n",
		"cid root size\n$A $C 1\n $C 1\n",
		"cid\troot\n$A\t$C\n$B    $C\n",
		"name\tcid\troot\na\t$A\t$C\nb    $B\t$C\n",
		"| cid | root |\n| $A | $C |\n$B | $C |\n",
	} {
		if list, err := Read(strings.NewReader(fill(text))); !strings.HasPrefix(fmt.Sprint(err), "line 3: ") {
			t.Errorf("%q gave %v, %v", text, list.Items, err)
		}
	}
}

func TestLinesAreTheSameHoweverTheyArrive(t *testing.T) {
	var got []Line
	for line, err := range lines(iotest.OneByteReader(strings.NewReader("a\r\nb\rc\n\r\nd\r"))) {
		if err != nil {
			t.Fatal(err)
		}
		got = append(got, line)
	}
	if want := []Line{{1, "a"}, {2, "b"}, {3, "c"}, {4, ""}, {5, "d"}}; !slices.Equal(got, want) {
		t.Errorf("got %+v", got)
	}
}

func FuzzRead(f *testing.F) {
	f.Add(fill("name,cid\r\n\"a\n\",$A\n#b,ipfs://$B"))
	f.Add(fill(`{"Keys":{"$A":{}}} [{"cid":"$B"}]`))
	f.Fuzz(func(t *testing.T, text string) {
		defer fuzzing.Bound(t, len(text))()
		list, _ := Read(strings.NewReader(text))
		for _, item := range list.Items {
			if _, err := multihash.Cast(item.Hash); err != nil {
				t.Errorf("%q is no multihash: %v", item.Text, err)
			}
		}
	})
}
