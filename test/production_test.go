package test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
	"github.com/hushdex/hushdex/internal/tools/local/s3test"
)

// codeBlocks returns those of one language in a page.
func codeBlocks(page, language string) (blocks []string) {
	for _, match := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllStringSubmatch(page, -1) {
		blocks = append(blocks, match[1])
	}
	return blocks
}

func TestTheProductionExampleRuns(t *testing.T) {
	t.Parallel()
	s3, dir, base := s3test.StartSeaweedFS(t), t.TempDir(), reservePorts(t)
	// Each machine gets an address of loopback, and each of the page's ports one that is reserved.
	moves := []string{"10.0.", "127.0.", "/etc/hushdex", dir + "/credentials", "s3://example-index/production", s3.URL("production"), "%S", dir}
	for i, port := range []string{":7400", ":7401", ":7410", ":7411", ":7420", ":7421", ":443"} {
		moves = append(moves, port, ":"+strconv.Itoa(base+i))
	}
	here := strings.NewReplacer(moves...).Replace
	page, unit := here(readFile("docs/production.md")), here(readFile("deploy/hushdex@.service"))
	p := newProvider(t, "", here("http://10.0.0.1:7410"))
	shell := func(script string) outcome {
		return run(t, "env", "PROVIDER="+p.id.String(), "HUSHDEX="+localtest.Binary(t), "sh", "-ec", `cd `+dir+`; hushdex() { "$HUSHDEX" "$@"; }`+"\n"+script)
	}
	scripts := codeBlocks(page, "sh")
	if o := shell(scripts[0]); o.code != 0 || len(scripts) != 2 {
		t.Fatalf("%d scripts, of which the first: %+v", len(scripts), o)
	}
	must(local.WriteCertificate(dir+"/credentials/find.crt", dir+"/credentials/find.key", "find.example", "*.find.example"))

	machines := regexp.MustCompile(`(?m)^\| (([a-z]+)-\d) \| (\S+) \| (\w) \|$`).FindAllStringSubmatch(page, -1)
	var inZoneA []*daemon
	for _, m := range machines {
		name, role, address, zone := m[1], m[2], m[3], m[4]
		config := dir + "/" + name + ".yaml"
		for _, block := range codeBlocks(page, "yaml") {
			if strings.Contains(block, "/"+role+".yaml") {
				check(os.WriteFile(config, []byte(strings.ReplaceAll(block, "0.0.0.0", address)), 0o600))
			}
		}
		variables := strings.Fields(strings.NewReplacer(here("/etc/hushdex/front.yaml"), config, "front-1.find.example", address+here(":443"), "front-1", name, "127.0.2.1", address, "ZONE=a", "ZONE="+zone).Replace(codeBlocks(page, "ini")[0]))
		if role != "front" {
			variables = variables[:len(variables)-1]
		}
		if role == "ingest" {
			variables = append(variables, "HUSHDEX_ALLOW_PRIVATE=true")
		}
		line := regexp.MustCompile(`(?m)^ExecStart=(.*)`).FindStringSubmatch(unit)[1]
		line = strings.NewReplacer("/usr/local/bin/hushdex", localtest.Binary(t), "hushdex-%i", name, "%i", role, "$FLAGS", "").Replace(line)
		argv := slices.Concat([]string{"env"}, s3.Environment(), variables, strings.Fields(line))
		if o := run(t, append(argv, "--check")...); o.code != 0 || o.stderr != "" {
			t.Fatalf("%s: %+v", name, o)
		}
		if d := startDaemon(t, argv...); zone == "a" {
			inZoneA = append(inZoneA, d)
		}
	}
	export, _, _ := strings.Cut(scripts[1], "\n")
	localtest.Eventually(t, func() error {
		if o := shell(export + "\nhushdex status"); o.code != 0 || strings.Count(o.stdout, "https://127.0.2.") != 2 || !strings.Contains(o.stdout, "node-4") {
			return fmt.Errorf("%+v", o)
		}
		return nil
	})
	if o := shell(scripts[1]); o.code != 0 {
		t.Fatalf("%+v", o)
	}

	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must(os.ReadFile(dir + "/credentials/find.crt")))
	r := &reader{t: t}
	r.add([]string{"https://find.example"}, client.Options{OnlyGivenURLs: true, Transport: &http.Transport{
		TLSClientConfig: &tls.Config{RootCAs: roots},
		DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, here("10.0.2.2:443"))
		},
	}})
	publish := func(contextID string) {
		hashes := p.hashes(10)
		p.add(contextID, "m", hashes)
		p.publish()
		r.expect(hashes, p.record(contextID, "m"))
	}
	publish("with every zone")
	for _, d := range inZoneA {
		_ = d.stop(syscall.SIGKILL)
	}
	p.ingest = here("http://10.0.0.2:7410")
	publish("without one")
}
