package hashlist

import (
	"bytes"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multibase"
	"github.com/multiformats/go-multihash"
	"golang.org/x/text/encoding/unicode"
)

var (
	hash, _ = multihash.Sum([]byte("content"), multihash.SHA2_256, -1)
	v0, v1  = cid.NewCidV0(hash).String(), cid.NewCidV1(cid.Raw, hash).String()
)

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
	for _, form := range []string{"", "11", "0000", v1[:50], hash.HexString()[4:], "/ipns/" + v1, "ipfs://"} {
		if got, err := Parse(form); err == nil {
			t.Errorf("%q gave %x", form, got)
		}
	}
}

func read(text string) (n int, err error) {
	for item, err := range Read(strings.NewReader(text)) {
		if err != nil {
			return n, err
		}
		if bytes.Equal(item.Hash, hash) {
			n++
		}
	}
	return n, nil
}

func TestReadTakesListsAsPeopleSaveThem(t *testing.T) {
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(v0 + "\r\n" + v1 + "\r\n")
	for name, text := range map[string]string{
		"plain":       v0 + "\n" + v1,
		"PowerShell":  utf16,
		"BOM and CR":  "\ufeff" + v0 + "\r" + v1 + "\r",
		"comments":    "# " + v0 + "\n\n" + v0 + " # first\n  \n" + v1 + "\n",
		"spreadsheet": "My files;;\nname;cid;size\n\"a b\";\"" + v0 + "\";12\n;;\nc;" + v1 + ";0000\n",
		"JSON":        `["` + v0 + `", "` + v1 + `"]`,
		"ipfs add":    "added " + v0 + " a.txt\nadded " + v1 + " b.txt\n",
	} {
		if n, err := read(text); n != 2 || err != nil {
			t.Errorf("%s: %d hashes, %v", name, n, err)
		}
	}
}

func TestReadNamesWhatItCannotUse(t *testing.T) {
	for text, want := range map[string]string{
		v0[:20] + "\n" + v1:       "line 1",
		v0 + "\r\n\r\noops\r\n":   "line 3",
		"a," + v0 + "," + v1:      "keep only the column",
		"title\n# nothing more\n": "no CID",
	} {
		if _, err := read(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", text, err, want)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add("cid\r\n" + v0 + ",1\nipfs://" + v1)
	f.Fuzz(func(t *testing.T, text string) {
		for item, err := range Read(strings.NewReader(text)) {
			if _, invalid := multihash.Cast(item.Hash); err == nil && invalid != nil {
				t.Errorf("%q is no multihash: %v", item.Text, invalid)
			}
		}
	})
}
