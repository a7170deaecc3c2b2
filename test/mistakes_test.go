package test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

const exampleCID = "bafkreigh2akiscaildcqabsyg3dfr6chu3fgpregiymsck7e7aqa4s52zy"

func TestAWrongAddressIsExplained(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	find, ingest := c.URLs(auth.Node)[0], c.URLs(auth.Ingest)[0]
	publishTo := []string{"publish", "--dir", t.TempDir(), "--context", "c", exampleCID, "--share-chain", "--ingest"}
	notMesh := strings.TrimPrefix(c.URLs(auth.Catalog)[0], "http://")
	for want, args := range map[string][]string{
		"check that it is a find URL":   {"find", "--index", ingest, exampleCID},
		"check that it is a relay":      {"find", "--relay", find, "--pin", pinOf(t, c), exampleCID},
		"Announces go to an ingest URL": append(publishTo, find),
		"--mesh addresses":              {"status", "--catalog", notMesh, "--credentials", filepath.Join(c.Dir, "credentials")},
	} {
		if o := hushdex(t, args...); o.code != 2 || !strings.Contains(o.stderr, want) {
			t.Errorf("%q does not say %q: %+v", args, want, o)
		}
	}
	for _, endpoint := range []string{"/announce", "/ingest/announce"} {
		if o := hushdex(t, append(publishTo, ingest+endpoint)...); o.code != 0 {
			t.Errorf("publishing to %s: %+v", endpoint, o)
		}
	}
}

func TestAChangeRepeatedFromALostFolderIsApplied(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	keys := t.TempDir()
	makeKey(keys)
	for range 2 {
		for _, step := range []struct {
			change string
			exit   int
		}{{exampleCID, 0}, {"--remove", 1}} {
			publishWith(t, c, t.TempDir(), "--key", filepath.Join(keys, "key"), "--context", "c", step.change)
			if o := hushdexFind(t, "--index", c.URLs(auth.Node)[0], exampleCID); o.code != step.exit {
				t.Fatalf("after publishing %s: %+v", step.change, o)
			}
		}
	}
}

func TestStatusNamesProcessesThatShareAName(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 4})
	for _, role := range []auth.Role{auth.Node, auth.Ingest} {
		all := c.Role(role)
		twin := all[len(all)-1]
		twin.Stop()
		twin.SetFlags("--name", all[0].Name, "--dir", t.TempDir())
		if err := twin.Start(); err != nil {
			t.Fatal(err)
		}
		localtest.Eventually(t, func() error {
			if o := hushdex(t, "status", "--dir", c.Dir); o.code != 1 || !strings.Contains(o.stdout, all[0].Name+`" is running at both`) {
				return fmt.Errorf("%+v", o)
			}
			return nil
		})
		twin.Stop()
	}
}
