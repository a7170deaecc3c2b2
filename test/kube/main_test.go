//go:build kube

// Package kube installs the Helm chart in a real control plane: etcd, the API server, the controllers and the scheduler.
// It plays the kubelet, DNS and kube-proxy itself. It needs root, and `.ci/run kube` installs the rest.
package kube

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"
)

// isolatedVariable is set once the tests have namespaces of their own, which end every process, mount and address with them.
const isolatedVariable = "KUBE_TEST_ISOLATED"

func TestMain(m *testing.M) {
	if container := os.Getenv(containerVariable); container != "" {
		enterContainer(container)
	}
	if os.Getenv(isolatedVariable) == "" {
		argv := slices.Concat([]string{"unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc"}, os.Args)
		check(syscall.Exec(must(exec.LookPath("unshare")), argv, append(os.Environ(), isolatedVariable+"=1")))
	}
	check(syscall.Mount("tmpfs", "/run", "tmpfs", 0, "")) // for `ip netns`
	m.Run()
}

// must is for steps that only set a test up.
func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// output returns a command's standard output, and an error with all that it wrote if it fails.
func output(cmd *exec.Cmd) (string, error) {
	var stdout, stderr bytes.Buffer
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	if err := cmd.Run(); err != nil {
		return stdout.String(), fmt.Errorf("%q: %w\n%s%s", cmd.Args, err, &stdout, &stderr)
	}
	return stdout.String(), nil
}

func run(argv ...string) (string, error) { return output(exec.Command(argv[0], argv[1:]...)) }

// patience allows for a rolling upgrade on a busy machine.
const patience = 4 * time.Minute

func eventually(t *testing.T, condition func() error) {
	t.Helper()
	deadline := time.Now().Add(patience)
	for err := condition(); err != nil; err = condition() {
		if time.Now().After(deadline) {
			t.Fatalf("after %v: %v", patience, err)
		}
		time.Sleep(250 * time.Millisecond)
	}
}
