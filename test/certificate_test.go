package test

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

func TestEveryServerReloadsItsCertificateAndOutlivesSIGHUP(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3, Fronts: 1})
	certFile, keyFile := filepath.Join(t.TempDir(), "cert.pem"), filepath.Join(t.TempDir(), "key.pem")
	trust := must(local.WriteCertificate(certFile, keyFile))
	flags := []string{"--tls-cert", certFile, "--tls-key", keyFile}

	logs := map[string]string{} // by the URL of each server of TLS
	for _, role := range []auth.Role{auth.Catalog, auth.Ingest, auth.Node, local.Front} {
		p := c.Role(role)[0]
		p.Stop()
		p.Argv = append(p.Argv, flags...)
		check(p.Start())
		logs[strings.Replace(p.URL, "http:", "https:", 1)] = p.Log
	}
	plainNode, binary := c.URLs(auth.Node)[1], localtest.Binary(t)
	relay := startDaemon(t, append([]string{binary, "relay", "--index", plainNode, "--listen", "127.0.0.1:0"}, flags...)...)
	logs[relay.await(`https://\S+`)] = relay.log
	gateway := startDaemon(t, binary, "gateway", "--index", plainNode, "--listen", "127.0.0.1:0")
	gatewayURL := gateway.await(`http://\S+`)

	awaitServed := func(trust *tls.Config) {
		t.Helper()
		web := &http.Client{Transport: &http.Transport{TLSClientConfig: trust, DisableKeepAlives: true}}
		for url := range logs {
			localtest.Eventually(t, func() error {
				_, err := getWith(web, url+"/health")
				return err
			})
		}
	}
	awaitRefusals := func(n int) {
		t.Helper()
		for url, log := range logs {
			localtest.Eventually(t, func() error {
				if text := string(must(os.ReadFile(log))); strings.Count(text, `keeping the old one" certificate=`+certFile) < n {
					return fmt.Errorf("%s has not named the certificate %d times:\n%s", url, n, text)
				}
				return nil
			})
		}
	}
	awaitServed(trust)

	t.Log("a bad certificate is named when it appears, and again only on SIGHUP")
	check(os.Remove(certFile))
	awaitRefusals(1)
	pids := []int{relay.cmd.Process.Pid, gateway.cmd.Process.Pid}
	for _, p := range c.Processes {
		pids = append(pids, p.PID())
	}
	for _, pid := range pids {
		if pid == 0 {
			t.Fatal("a process has ended")
		}
		check(syscall.Kill(pid, syscall.SIGHUP))
	}
	awaitRefusals(2)
	awaitServed(trust)

	t.Log("a good one is served with no signal")
	awaitServed(must(local.WriteCertificate(certFile, keyFile)))
	for _, p := range c.Processes {
		if p.PID() == 0 {
			t.Errorf("%s has ended", p.Name)
		}
	}
	if _, err := get(gatewayURL); err != nil {
		t.Errorf("the gateway: %v", err)
	}
}
