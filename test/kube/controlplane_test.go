//go:build kube

package kube

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hushdex/hushdex/internal/tools/local"
)

const (
	// hostAddress is the test's own, on the bridge to which every pod is linked.
	hostAddress = "10.244.0.1"
	apiPort     = "6443"
	apiURL      = "https://" + hostAddress + ":" + apiPort
	namespace   = "search"
)

// An object is a part of a request's JSON.
type object = map[string]any

// A controlPlane is one with made-up keys and no machines.
type controlPlane struct {
	t      *testing.T
	dir    string
	token  string
	client *http.Client
}

func startControlPlane(t *testing.T) *controlPlane {
	ip("link set lo up", "link add pods type bridge", "address add "+hostAddress+"/16 dev pods", "link set pods address 02:00:00:00:00:01 up")
	c := &controlPlane{t: t, dir: t.TempDir(), token: rand.Text()}
	cert, key, signer := c.dir+"/api.crt", c.dir+"/api.key", c.dir+"/accounts.key"
	c.client = &http.Client{Transport: &http.Transport{TLSClientConfig: must(local.WriteCertificate(cert, key, hostAddress)), MaxIdleConnsPerHost: 32}}
	must(run("openssl", "genrsa", "-out", signer, "2048"))
	config := c.write("kubeconfig", fmt.Sprintf(`{"apiVersion": "v1", "kind": "Config", "current-context": "test",
		"clusters": [{"name": "test", "cluster": {"server": %q, "certificate-authority": %q}}], "users": [{"name": "test", "user": {"token": %q}}],
		"contexts": [{"name": "test", "context": {"cluster": "test", "user": "test", "namespace": %q}}]}`, apiURL, cert, c.token, namespace))
	t.Setenv("KUBECONFIG", config)
	for _, folder := range []string{"KUBECACHEDIR", "HELM_CACHE_HOME", "HELM_CONFIG_HOME", "HELM_DATA_HOME"} {
		t.Setenv(folder, filepath.Join(c.dir, folder))
	}

	c.start("etcd", "--data-dir="+c.dir+"/etcd", "--unsafe-no-fsync")
	c.start("kube-apiserver", "--etcd-servers=http://127.0.0.1:2379", "--bind-address="+hostAddress, "--advertise-address="+hostAddress, "--secure-port="+apiPort,
		"--tls-cert-file="+cert, "--tls-private-key-file="+key, "--token-auth-file="+c.write("tokens", c.token+",test,test,system:masters"), "--authorization-mode=RBAC",
		"--service-account-issuer="+apiURL, "--service-account-key-file="+signer, "--service-account-signing-key-file="+signer,
		"--service-cluster-ip-range=10.96.0.0/24", "--disable-admission-plugins=TaintNodesByCondition")
	eventually(t, func() error { return c.call("GET", "/readyz", nil, nil) })
	// No machine sends heartbeats, so the controller that watches for them is left out.
	c.start("kube-controller-manager", "--kubeconfig="+config, "--leader-elect=false", "--secure-port=0", "--root-ca-file="+cert,
		"--controllers=*,-node-lifecycle-controller", "--flex-volume-plugin-dir="+c.dir+"/plugins", "--kube-api-qps=200", "--kube-api-burst=200")
	c.start("kube-scheduler", "--kubeconfig="+config, "--leader-elect=false", "--secure-port=0")
	must(run("kubectl", "create", "namespace", namespace))
	must(run("kubectl", "label", "namespace", namespace, "pod-security.kubernetes.io/enforce=restricted"))
	return c
}

func (c *controlPlane) write(name, text string) string {
	path := filepath.Join(c.dir, name)
	check(os.WriteFile(path, []byte(text), 0o600))
	return path
}

func (c *controlPlane) start(argv ...string) {
	cmd, log := exec.Command(argv[0], argv[1:]...), must(os.Create(filepath.Join(c.dir, argv[0]+".log")))
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	check(cmd.Start())
	c.t.Cleanup(func() {
		_ = cmd.Process.Kill() // it may have ended
		if _ = cmd.Wait(); cmd.ProcessState.Exited() {
			c.t.Errorf("%s has ended by itself:\n%s", argv[0], tail(log.Name()))
		}
	})
}

func tail(path string) string {
	text, _ := os.ReadFile(path) // A process that never started has no log.
	lines := strings.SplitAfter(string(text), "\n")
	return strings.Join(lines[max(len(lines)-12, 0):], "")
}

// call asks the API server. body and reply may be nil.
func (c *controlPlane) call(method, path string, body, reply any) error {
	request := must(http.NewRequest(method, apiURL+path, bytes.NewReader(must(json.Marshal(body)))))
	request.Header.Set("Authorization", "Bearer "+c.token)
	request.Header.Set("Content-Type", "application/json")
	if method == "PATCH" {
		request.Header.Set("Content-Type", "application/strategic-merge-patch+json")
	}
	response, err := c.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode >= 300 {
		return fmt.Errorf("%s %s: %s: %s %w", method, path, response.Status, text, err)
	}
	if reply == nil {
		return nil
	}
	return json.Unmarshal(text, reply)
}

// inNamespace returns the path of a resource of the core API.
func inNamespace(parts ...string) string {
	return "/api/v1/namespaces/" + namespace + "/" + strings.Join(parts, "/")
}

func list[T any](c *controlPlane, path string) []T {
	var reply struct{ Items []T }
	check(c.call("GET", path, nil, &reply))
	return reply.Items
}

// addMachines gives each of three zones a machine for either side. Each is named as in a-read.
func (c *controlPlane) addMachines() {
	check(c.call("POST", "/apis/storage.k8s.io/v1/storageclasses", object{
		"metadata": object{"name": "local"}, "provisioner": "kubernetes.io/no-provisioner", "volumeBindingMode": "WaitForFirstConsumer",
	}, nil))
	for _, name := range []string{"a-read", "b-read", "c-read", "a-other", "b-other", "c-other"} {
		zone, side, _ := strings.Cut(name, "-")
		labels := object{"topology.kubernetes.io/zone": zone}
		if side == "read" {
			labels["hushdex/side"] = side
		}
		c.addMachine(name, labels)
	}
}

// addMachine gives it volumes that cannot leave it.
func (c *controlPlane) addMachine(name string, labels object) {
	labels["kubernetes.io/hostname"] = name
	room := object{"cpu": "32", "memory": "128Gi", "pods": "110"}
	check(c.call("POST", "/api/v1/nodes", object{"metadata": object{"name": name, "labels": labels}, "status": object{"capacity": room, "allocatable": room}}, nil))
	here := object{"matchExpressions": []object{{"key": "kubernetes.io/hostname", "operator": "In", "values": []string{name}}}}
	for i := range 8 {
		check(c.call("POST", "/api/v1/persistentvolumes", object{"metadata": object{"name": fmt.Sprint(name, "-", i)}, "spec": object{
			"storageClassName": "local", "capacity": object{"storage": "1Ti"}, "accessModes": []string{"ReadWriteOnce"},
			"local": object{"path": "/unused"}, "nodeAffinity": object{"required": object{"nodeSelectorTerms": []object{here}}},
		}}, nil))
	}
}

// addPrometheusKinds declares the operator's two kinds, without their schemas.
func (c *controlPlane) addPrometheusKinds() {
	for _, kind := range []string{"PodMonitor", "PrometheusRule"} {
		plural := strings.ToLower(kind) + "s"
		check(c.call("POST", "/apis/apiextensions.k8s.io/v1/customresourcedefinitions", object{"metadata": object{"name": plural + ".monitoring.coreos.com"}, "spec": object{
			"group": "monitoring.coreos.com", "scope": "Namespaced", "names": object{"kind": kind, "plural": plural},
			"versions": []object{{"name": "v1", "served": true, "storage": true, "schema": object{"openAPIV3Schema": object{"type": "object", "x-kubernetes-preserve-unknown-fields": true}}}},
		}}, nil))
	}
	must(run("kubectl", "wait", "--for=condition=Established", "customresourcedefinitions", "--all"))
}
