package main

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"
)

func TestTheLastRuleOfAllFilesCounts(t *testing.T) {
	const a, b = "bafkreigh2akiscaildcqabsyg3dfr6chu3fgpregiymsck7e7aqa4s52zy", "bafkreic75tvwn76in44nsutynrwws3dzyln4eoo5j2i3izzj245cp62x5e"
	file := func(text string) string {
		path := filepath.Join(t.TempDir(), "list.deny")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	upstream, local := file("/ipfs/"+a+"\n/ipfs/"+b+"\n"), file("!/ipfs/"+b+"\n")
	cmd := new(cobra.Command)
	cmd.SetContext(t.Context())
	cmd.SetErr(io.Discard)
	for _, test := range []struct {
		args, files []string
		deniesB     bool
	}{
		{nil, []string{upstream, local}, false},
		{nil, []string{local, upstream}, true},
		{[]string{b}, []string{upstream, local}, true},
	} {
		items, _, err := readRules(cmd, test.args, test.files)
		denied := map[string]bool{}
		for _, item := range items {
			denied[item.Text] = true
		}
		if err != nil || !denied[a] || denied[b] != test.deniesB {
			t.Errorf("%+v: %v, %v", test, denied, err)
		}
	}
}
