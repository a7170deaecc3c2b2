package hashlist

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"
	"pgregory.net/rapid"

	_ "github.com/hushdex/hushdex/internal/platform/seeded"
)

// A list that no documented rule takes anything from is read whole, or refused. `find` and `publish` use Read, and `content deny` ReadDenylist.
func TestNoHashIsDroppedInSilence(t *testing.T) {
	names := []string{"/", "blog/hashtags", "docs/cid", "refs", "hash", "cid", "hashbrown", "hash.js", "serde", "content/index.md", "id", "notice-1041", "a b"}
	forms := []string{"%s", "%s", "%s", "/ipfs/%s", "https://ipfs.io/ipfs/%s", "https://ipfs.io/ipfs/%s.", "ipfs.io/ipfs/%s", "<https://ipfs.io/ipfs/%s>", "CID:%s", "(%s)", "\x1b[32m%s"}
	rows := []string{"%[2]s", "%[2]s", "%s,%s", "%s: %s", "%s\t%s", "- %[2]s", "  %[2]s", "%[2]s: %[1]s", `"#%s",%s`, "#7%s,%s", `%s,",%s`, "%[2]s,%[1]s"}
	joints := []string{"\n", "\n", "\n", "\n---\n", "\nname:\n", " ", ","}
	rapid.Check(t, func(t *rapid.T) {
		for range 20 {
			var written []string
			hash := func() string {
				written = append(written, anyCID(t, len(written)))
				return fmt.Sprintf(rapid.SampledFrom(forms).Draw(t, "form"), written[len(written)-1])
			}
			var object func(depth int) string
			object = func(depth int) string {
				var members []string
				// No key comes twice, as it would in the rows of a table.
				for i := rapid.IntRange(1, 3).Draw(t, "members"); i > 0; i-- {
					key := fmt.Sprint("file", len(written), depth)
					if len(written) < 3 && depth == 0 || len(written) == 0 {
						key = names[(rapid.IntRange(0, 3).Draw(t, "name")*3+len(written))%len(names)]
					}
					if depth < 2 && rapid.IntRange(0, 3).Draw(t, "nested") == 0 {
						members = append(members, fmt.Sprintf("%q:%s", key, object(depth+1)))
					} else {
						members = append(members, fmt.Sprintf("%q:%q", key, hash()))
					}
				}
				return fmt.Sprintf(rapid.SampledFrom([]string{"{%s}", "{%s}", "[{%s}]"}).Draw(t, "object"), strings.Join(members, ","))
			}
			var text string
			if rapid.Bool().Draw(t, "JSON") {
				text = object(0)
			} else {
				for range rapid.IntRange(1, 4).Draw(t, "rows") {
					text += fmt.Sprintf(rapid.SampledFrom(rows).Draw(t, "row"), rapid.SampledFrom(names).Draw(t, "name"), hash()) + rapid.SampledFrom(joints).Draw(t, "joint")
				}
			}
			lacks := func(items []Item) (n int) {
				for _, name := range written {
					if !slices.ContainsFunc(items, func(item Item) bool { return strings.Contains(item.Text, name) }) {
						n++
					}
				}
				return n
			}
			if list, err := Read(strings.NewReader(text)); err == nil && lacks(list.Items) > 0 {
				t.Errorf("Read gives %d of %d hashes of:\n%s", len(list.Items), len(written), text)
			}
			if d, err := ReadDenylist(strings.NewReader(text)); err == nil && lacks(d.Items) > d.Unapplied() {
				t.Errorf("ReadDenylist gives %d and counts %d of %d hashes of:\n%s", len(d.Items), d.Unapplied(), len(written), text)
			}
		}
	})
}

func anyCID(t *rapid.T, n int) string {
	hash, _ := multihash.Sum(fmt.Append(nil, n), multihash.SHA2_256, -1)
	forms := []string{cid.NewCidV1(cid.Raw, hash).String(), cid.NewCidV1(cid.DagJSON, hash).String(), hash.B58String()}
	return rapid.SampledFrom(forms).Draw(t, "CID")
}
