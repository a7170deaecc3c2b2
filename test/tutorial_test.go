package test

import (
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

func TestTheTutorialsLinesIndexContent(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	block := func(heading string) string {
		return regexp.MustCompile("(?s)## " + heading + "\n.*?```sh\n(.*?)```").FindStringSubmatch(readFile("docs/tutorial.md"))[1]
	}
	script := block("Index your own content") + block("Remove it")
	// The tutorial's ports are those of a cluster at the default base port.
	base := must(strconv.Atoi(must(url.Parse(c.URLs(auth.Catalog)[0])).Port()))
	script = regexp.MustCompile(`:75\d\d`).ReplaceAllStringFunc(script, func(port string) string {
		return ":" + strconv.Itoa(must(strconv.Atoi(port[1:]))-7500+base)
	})
	script = `cd "$2"; ` + strings.ReplaceAll(script, "hushdex ", `"$1" `)
	o := run(t, "sh", "-ec", script, "-", localtest.Binary(t), t.TempDir())
	if o.code != 0 || !strings.Contains(o.stdout, `"mine"`) || strings.Count(o.stdout, "Acknowledged") != 2 {
		t.Errorf("%+v", o)
	}
}
