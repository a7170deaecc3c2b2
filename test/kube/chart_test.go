//go:build kube

package kube

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/s3test"
	"github.com/hushdex/hushdex/internal/tools/status"
)

const (
	chart = "../../deploy/helm/hushdex"
	admin = "index-admin-0"
)

// values differ from the defaults only where a small, quick test needs them to, and in having every optional role.
const values = `
image: hushdex
storageClass: local
dnsCacheSeconds: 5
archive: {url: %q, secret: archive}
prometheus: {enabled: true, from: [` + hostAddress + `]}
catalog: {replicas: 3, settings: {cache-mib: 64}}
ingest: {settings: {allow-private: true}}
node: {settings: {cache-mib: 64}}
front: {replicas: 2, settings: {cache-mib: 64}}
gateway: {replicas: 2}
relay: {replicas: 2, tlsSecret: relay, settings: {allow-plain-http: true, index: [%s]}}
`

var servers = []string{
	"index-catalog-0", "index-catalog-1", "index-catalog-2", "index-ingest-0", "index-ingest-1",
	"index-node-0", "index-node-1", "index-node-2", "index-front-0", "index-front-1",
}

// A release is the chart, installed as "index".
type release struct {
	*kubelet
}

func TestTheChartRollsAndSurvivesEvictionsUnderLoad(t *testing.T) {
	api := startControlPlane(t)
	api.addMachines()
	api.addPrometheusKinds()
	expectOtherValuesToBeValid(t)
	// Whenever Kubernetes decides that a server may stop, the index must agree.
	r := release{kubelet: startKubelet(t, api, func(k *kubelet, p *runningPod) {
		if slices.Contains(servers, p.Metadata.Name) {
			operator, _ := k.pod(admin)
			if _, err := operator.execAt(p.network, "can-stop", p.Metadata.Name); err != nil {
				t.Errorf("Kubernetes stops %s: %v", p.Metadata.Name, err)
			}
		}
	})}
	r.install()
	r.expectZonesAndSides()
	r.expectMonitoring()
	r.operate("settings", "set", "open", "true")
	w := startWorkload(t, r.services)

	w.during("an upgrade", func() {
		r.upgrade("--set", "image=hushdex:next")
		for _, name := range servers {
			if _, starts := r.pod(name); starts != 2 {
				t.Errorf("%s has started %d times", name, starts)
			}
		}
	})
	w.during("evictions", func() {
		var evicting sync.WaitGroup
		for _, pair := range [][2]string{{"index-node-0", "index-node-1"}, {"index-catalog-0", "index-catalog-1"}, {"index-front-0", "index-front-1"}, {"index-ingest-0", "index-ingest-1"}} {
			evicting.Go(func() { r.evictInTurn(pair[0], pair[1]) })
		}
		evicting.Wait()
		r.awaitHealthy()
	})
	w.during("growth", func() {
		r.upgrade("--set", "node.replicas=6")
		r.operate("group", "add", "--wait")
		if _, starts := r.pod("index-catalog-2"); starts != 2 {
			t.Error("adding nodes has restarted a member")
		}
	})
	r.expectZonesAndSides()
	r.operate("archive", "verify")
	r.expectATrialOnOneMachine()

	r.expectRefusal("may hold data", "--set", "node.replicas=3")
	r.expectRefusal("cannot change that", "--set", "catalog.replicas=5")
	paused, _ := r.pod("index-node-0")
	check(paused.process.Signal(syscall.SIGSTOP))
	r.expectRefusal("pre-upgrade", "--set", "image=hushdex:third")
	if strings.Contains(must(run("kubectl", "get", "statefulsets", "--output", "yaml")), "hushdex:third") {
		t.Error("an upgrade has begun while a node was down")
	}
}

func (r *release) install() {
	t, dir := r.t, r.t.TempDir()
	s3 := s3test.StartSeaweedFS(t)
	variables := strings.Join(s3.Environment(), "\n")
	_, endpoint, _ := strings.Cut(variables, "AWS_ENDPOINT_URL=http://")
	endpoint, _, _ = strings.Cut(endpoint, "\n")
	variables = strings.ReplaceAll(variables, endpoint, forward(t, hostAddress+":0", func() string { return endpoint }))
	must(run("kubectl", "create", "secret", "generic", "archive", "--from-env-file", r.api.write("archive.env", variables)))

	must(local.WriteCertificate(dir+"/tls.crt", dir+"/tls.key"))
	t.Setenv("SSL_CERT_FILE", dir+"/tls.crt")
	must(run("kubectl", "create", "secret", "tls", "relay", "--cert", dir+"/tls.crt", "--key", dir+"/tls.key"))

	// The manual's own lines make the credentials' Secrets.
	_, script, _ := strings.Cut(string(must(os.ReadFile("../../docs/kubernetes.md"))), "hushdex credentials --dir")
	script, _, _ = strings.Cut(script, "```")
	shell := exec.Command("sh", "-ec", r.binary+" credentials --dir"+script)
	shell.Dir = dir
	must(output(shell))

	fronts := fmt.Sprintf(`"http://index-front-0.index-front.%s.svc:7400", "http://index-front-1.index-front.%[1]s.svc:7400"`, namespace)
	file := r.api.write("values.yaml", fmt.Sprintf(values, s3.URL("index"), fronts))
	if _, err := run("helm", "install", "index", chart, "--values", file, "--wait", "--timeout", patience.String()); err != nil {
		t.Fatal(err)
	}
	r.awaitHealthy()
}

func (r *release) expectATrialOnOneMachine() {
	r.api.addMachine("laptop", object{"pool": "laptop"})
	set := "image=hushdex,trial=true,credentials=index,storageClass=local,dnsCacheSeconds=0,catalog.replicas=3,ingest.replicas=1"
	for _, role := range []string{"catalog", "ingest", "node"} {
		set += fmt.Sprintf(",%s.nodeSelector.pool=laptop", role)
	}
	if _, err := run("helm", "install", "trial", chart, "--set", set, "--wait", "--timeout", patience.String()); err != nil {
		r.t.Fatal(err)
	}
	eventually(r.t, func() error {
		_, err := r.exec("trial-admin-0", "status")
		return err
	})
}

func (r *release) upgrade(args ...string) {
	if _, err := run(append([]string{"helm", "upgrade", "index", chart, "--reuse-values", "--wait", "--timeout", patience.String()}, args...)...); err != nil {
		r.t.Fatal(err)
	}
	r.awaitHealthy()
}

func (r *release) expectRefusal(why string, args ...string) {
	if _, err := run(append([]string{"helm", "upgrade", "index", chart, "--reuse-values"}, args...)...); err == nil || !strings.Contains(err.Error(), why) {
		r.t.Errorf("an upgrade with %s: %v", args, err)
	}
}

func (r *release) operate(args ...string) string {
	r.t.Helper()
	text, err := r.exec(admin, args...)
	if err != nil {
		r.t.Fatal(err)
	}
	return text
}

// awaitHealthy waits for the index's own status, and for every pod to be ready.
func (r *release) awaitHealthy() {
	r.t.Helper()
	eventually(r.t, func() error {
		_, err := run("kubectl", "wait", "--for=condition=Ready", "pods", "--all", "--timeout=5s")
		if err == nil {
			_, err = r.exec(admin, "status")
		}
		return err
	})
}

// evictInTurn asks for two evictions at once. The budget must put the second off until the first pod is back.
func (r *release) evictInTurn(first, second string) {
	evict := func(name string) error {
		return r.api.call("POST", inNamespace("pods", name, "eviction"), object{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": object{"name": name}}, nil)
	}
	_, starts := r.pod(second)
	if err := evict(first); err != nil {
		r.t.Error(err)
	}
	if err := evict(second); err == nil || !strings.Contains(err.Error(), "disruption budget") {
		r.t.Errorf("evicting %s while %s stops: %v", second, first, err)
	}
	eventually(r.t, func() error { return evict(second) })
	eventually(r.t, func() error {
		if _, now := r.pod(second); now == starts {
			return fmt.Errorf("%s has not been replaced", second)
		}
		return nil
	})
}

// expectZonesAndSides compares what the index believes with where the scheduler has put the pods.
func (r *release) expectZonesAndSides() {
	var report status.Report
	check(json.Unmarshal([]byte(r.operate("status", "--json")), &report))
	for _, group := range report.Map.Groups {
		var machines []string
		for _, node := range group.Nodes {
			if p, _ := r.pod(node.Name); p.Spec.NodeName == node.Zone+"-read" {
				machines = append(machines, p.Spec.NodeName)
			}
		}
		if slices.Sort(machines); !slices.Equal(machines, []string{"a-read", "b-read", "c-read"}) {
			r.t.Errorf("group %+v is on %s", group, machines)
		}
	}
	for _, name := range append(servers, admin) {
		if p, _ := r.pod(name); strings.HasSuffix(p.Spec.NodeName, "-read") != (p.role() == "node" || p.role() == "front") {
			r.t.Errorf("%s is on %s", name, p.Spec.NodeName)
		}
	}
	for _, zone := range []string{"a", "b", "c"} {
		r.operate("can-stop", "--zone", zone, "--wait", "1m")
	}
}

func (r *release) expectMonitoring() {
	rules := must(run("kubectl", "get", "prometheusrule", "index", "--output", "jsonpath={.spec}"))
	if text, err := run("promtool", "check", "rules", r.api.write("rules.yml", rules)); err != nil || !strings.Contains(rules, "HushdexLookupsUnavailable") {
		r.t.Errorf("the alert rules: %s%v", text, err)
	}
	for _, name := range servers {
		p, _ := r.pod(name)
		response, err := http.Get(fmt.Sprintf("http://%s:%d/metrics", p.address, p.Spec.Containers[0].Ports[0].ContainerPort))
		check(err)
		if response.Body.Close(); response.StatusCode != http.StatusOK {
			r.t.Errorf("%s gives Prometheus %s", name, response.Status)
		}
	}
}

// expectOtherValuesToBeValid has the API server validate what the test does not run.
func expectOtherValuesToBeValid(t *testing.T) {
	for _, set := range []string{
		"image=hushdex",
		"image=hushdex,trial=true,credentials=other,imagePullSecrets[0].name=pull,node.nodeSelector.pool=big,node.tolerations[0].operator=Exists",
		"image=hushdex,front.replicas=2,front.tlsSecret=find,front.serviceType=LoadBalancer,ingest.serviceType=NodePort,prometheus.enabled=true,prometheus.from={10.0.0.0/8}",
		"image=hushdex,node.replicas=0,relay.replicas=1,relay.tlsSecret=relay,relay.settings.index=https://find.example,gateway.replicas=1,gateway.settings.relay=https://relay.example",
	} {
		apply := exec.Command("kubectl", "create", "--dry-run=server", "--validate=strict", "--warnings-as-errors", "--filename", "-")
		apply.Stdin = strings.NewReader(must(run("helm", "template", "other", chart, "--set", set)))
		if _, err := output(apply); err != nil {
			t.Errorf("%s: %v", set, err)
		}
	}
}

func TestTheChartRefusesValuesThatCannotWork(t *testing.T) {
	for _, name := range []string{"1st", "a.b"} {
		if _, err := run("helm", "template", name, chart, "--set", "image=hushdex"); !strings.Contains(fmt.Sprint(err), "must begin with a letter") {
			t.Errorf("a release named %s: %v", name, err)
		}
	}
	for set, want := range map[string]string{
		"image=":                  "deploy/Dockerfile",
		"nodes.replicas=6":        "nodes",
		"node.replica=6":          "replica",
		"node.replicas=2":         "/node/replicas",
		"node.replicas=0":         "neither has replicas",
		"catalog.replicas=4":      "/catalog/replicas",
		"archive.url=file:///a":   "/archive/url",
		"node.settings.zone=a":    "the chart sets that itself",
		"relay.replicas=1":        "relay.settings.index",
		"prometheus.enabled=true": "prometheus.from",
		"node.storage=null":       "storage",
		"node.storage=":           "/node/storage",
		"node.memory=16":          "/node/memory",
		"node.memory=512m":        "/node/memory",
		"ingest.replicas=null":    "replicas",
		"archive.secret=a":        "archive.url",
	} {
		_, err := run("helm", "template", "index", chart, "--set", "image=hushdex", "--set", set)
		if _, message, _ := strings.Cut(fmt.Sprint(err), "Error:"); !strings.Contains(message, want) {
			t.Errorf("%s: %v", set, err)
		}
	}
}
