package test

import (
	"net/url"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

func TestTheReadmesLinesIndexContent(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	block := regexp.MustCompile("(?s)## Index your own content.*?go build ./cmd/hushdex\n(.*?)```")
	script := block.FindStringSubmatch(string(must(os.ReadFile("../README.md"))))[1]
	// The README's ports are those of a cluster at the default base port.
	base := must(strconv.Atoi(must(url.Parse(c.URLs(auth.Catalog)[0])).Port()))
	script = regexp.MustCompile(`:75\d\d`).ReplaceAllStringFunc(script, func(port string) string {
		return ":" + strconv.Itoa(must(strconv.Atoi(port[1:]))-7500+base)
	})
	script = strings.ReplaceAll(script, "./hushdex", `"$1"`)
	o := run(t, "env", "HOME="+t.TempDir(), "XDG_CONFIG_HOME=", "sh", "-ec", script, "-", localtest.Binary(t))
	if o.code != 0 || !strings.Contains(o.stdout, `"mine"`) || strings.Count(o.stdout, "Acknowledged") != 2 {
		t.Errorf("%+v", o)
	}
}
