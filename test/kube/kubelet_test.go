//go:build kube

package kube

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"
)

// A kubelet runs the pods of every machine. A container that ends by itself, or would be killed, fails the test.
type kubelet struct {
	t           *testing.T
	api         *controlPlane
	services    *services
	dir, binary string
	// beforeStop is called when a pod has been deleted, and its container has not been told yet.
	beforeStop func(*runningPod)

	mu sync.Mutex
	// pods has the newest of each name, and starts counts those of that name.
	pods   map[string]*runningPod
	starts map[string]int
}

type runningPod struct {
	pod
	log    string
	delete context.CancelFunc
	// These are set before the pod is ready.
	network, address string
	main             sandbox
	process          *os.Process
}

func startKubelet(t *testing.T, api *controlPlane, beforeStop func(*kubelet, *runningPod)) *kubelet {
	k := &kubelet{t: t, api: api, dir: t.TempDir(), pods: map[string]*runningPod{}, starts: map[string]int{}}
	k.binary, k.services = k.dir+"/hushdex", &services{api: api, etc: k.dir + "/etc"}
	k.beforeStop = func(p *runningPod) { beforeStop(k, p) }
	check(os.Mkdir(k.services.etc, 0o755))
	must(run("env", "CGO_ENABLED=0", "go", "build", "-o", k.binary, "../../cmd/hushdex"))

	var running sync.WaitGroup
	t.Cleanup(func() {
		running.Wait()
		if t.Failed() {
			for name, p := range k.pods {
				t.Logf("the end of %s's log:\n%s", name, tail(p.log))
			}
		}
	})
	running.Go(func() {
		for seen := map[string]*runningPod{}; pause(t.Context(), 100*time.Millisecond); k.services.sync() {
			for _, listed := range list[pod](api, inNamespace("pods")) {
				uid, name := listed.Metadata.UID, listed.Metadata.Name
				if seen[uid] == nil && listed.Spec.NodeName != "" {
					alive, cancel := context.WithCancel(t.Context())
					p, number := &runningPod{pod: listed, log: filepath.Join(k.dir, name+".log"), delete: cancel}, len(seen)+1
					seen[uid] = p
					running.Go(func() { k.run(alive, p, number) })
				}
				if seen[uid] != nil && listed.Metadata.DeletionTimestamp != "" {
					seen[uid].delete()
				}
			}
		}
	})
	return k
}

// pause reports whether ctx has outlasted it.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

func (k *kubelet) pod(name string) (p *runningPod, starts int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.pods[name], k.starts[name]
}

// exec runs hushdex in a pod's container, as `kubectl exec` would.
func (k *kubelet) exec(name string, args ...string) (string, error) {
	p, _ := k.pod(name)
	if p == nil {
		return "", fmt.Errorf("%s has not started", name)
	}
	return p.execAt(p.network, args...)
}

// execAt is exec in any pod's network. It works even while p is being replaced.
func (p *runningPod) execAt(network string, args ...string) (string, error) {
	s := p.main
	s.Argv = append([]string{"/hushdex"}, args...)
	return output(s.command(network))
}

func (k *kubelet) report(p *runningPod, phase string, ready bool) {
	condition := object{"type": "Ready", "status": map[bool]string{true: "True", false: "False"}[ready], "lastTransitionTime": time.Now().UTC().Format(time.RFC3339)}
	status := object{"phase": phase, "podIP": p.address, "podIPs": []object{{"ip": p.address}}, "conditions": []object{condition}}
	// It fails for a pod that has ended and been removed at once, as a Job's is.
	_ = k.api.call("PATCH", inNamespace("pods", p.Metadata.Name, "status"), object{"metadata": object{"uid": p.Metadata.UID}, "status": status}, nil)
}

// run is a pod's life. alive ends when it is deleted.
func (k *kubelet) run(alive context.Context, p *runningPod, number int) {
	name, c := p.Metadata.Name, p.Spec.Containers[0]
	var removeNetwork func()
	p.network, p.address, removeNetwork = addPodNetwork(number)
	k.report(p, "Pending", false)
	folders := k.makeVolumes(&p.pod)
	for _, first := range p.Spec.InitContainers {
		if _, err := output(k.sandboxOf(&p.pod, first, folders).command(p.network)); err != nil {
			k.t.Errorf("%s: %v", name, err)
		}
	}
	p.main = k.sandboxOf(&p.pod, c, folders)
	cmd, log := p.main.command(p.network), must(os.OpenFile(p.log, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600))
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	check(cmd.Start())
	p.process = cmd.Process
	k.mu.Lock()
	k.pods[name] = p
	k.starts[name]++
	k.mu.Unlock()

	runs, ended := context.WithCancel(context.Background())
	go func() {
		_ = cmd.Wait() // ProcessState has the result.
		ended()
	}()
	k.report(p, "Running", c.ReadinessProbe == nil)
	var probing sync.WaitGroup
	if c.ReadinessProbe != nil {
		probing.Go(func() { k.probe(runs, p, c) })
	}
	select {
	case <-runs.Done():
		if p.Spec.RestartPolicy != "Never" {
			k.t.Errorf("%s has ended by itself: %v", name, cmd.ProcessState)
		}
	case <-alive.Done():
		k.stop(runs, p, cmd)
	}
	probing.Wait()
	k.report(p, map[bool]string{true: "Succeeded", false: "Failed"}[cmd.ProcessState.Success()], false)
	removeNetwork()
	<-alive.Done()
	_ = k.api.call("DELETE", inNamespace("pods", name), object{"gracePeriodSeconds": 0, "preconditions": object{"uid": p.Metadata.UID}}, nil) // It may be gone.
}

func (k *kubelet) stop(runs context.Context, p *runningPod, cmd *exec.Cmd) {
	if k.t.Context().Err() == nil {
		grace, cancel := context.WithTimeout(runs, p.Spec.TerminationGracePeriodSeconds.duration())
		defer cancel()
		k.beforeStop(p)
		pause(grace, p.Spec.Containers[0].Lifecycle.PreStop.Sleep.Seconds.duration())
		_ = cmd.Process.Signal(syscall.SIGTERM) // It may have ended.
		if <-grace.Done(); runs.Err() == nil || !cmd.ProcessState.Success() {
			k.t.Errorf("%s did not stop in good order", p.Metadata.Name)
		}
	}
	_ = cmd.Process.Kill()
	<-runs.Done()
}

// probe follows the startup and readiness probes while a container runs. It tries the liveness probe once, since that takes minutes to act.
func (k *kubelet) probe(runs context.Context, p *runningPod, c container) {
	started := time.Now()
	for !c.passes(c.StartupProbe, p.address) {
		if !pause(runs, c.StartupProbe.PeriodSeconds.duration()) {
			return
		}
	}
	if !c.passes(c.LivenessProbe, p.address) && k.t.Context().Err() == nil {
		k.t.Errorf("%s has started, and fails its liveness probe", p.Metadata.Name)
	}
	ready, failures, wait := false, 0, c.ReadinessProbe.InitialDelaySeconds.duration()-time.Since(started)
	for ; pause(runs, wait); wait = c.ReadinessProbe.PeriodSeconds.duration() {
		if failures++; c.passes(c.ReadinessProbe, p.address) {
			failures = 0
		}
		if now := failures == 0 || ready && failures < c.ReadinessProbe.FailureThreshold; now != ready {
			ready = now
			k.report(p, "Running", ready)
		}
	}
}
