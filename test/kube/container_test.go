//go:build kube

package kube

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// containerVariable makes this program become the container that it describes.
const containerVariable = "KUBE_TEST_CONTAINER"

// A sandbox is a container's process. It sees only its mounts, as one from deploy/Dockerfile would, but it has no cgroup and no seccomp profile.
type sandbox struct {
	Root      string
	ReadOnly  bool
	Mounts    []mount
	UID, GID  int
	Argv, Env []string
}

type mount struct {
	From, To string
	ReadOnly bool
}

func (s sandbox) command(network string) *exec.Cmd {
	cmd := exec.Command("ip", "netns", "exec", network, must(os.Executable())) // which also gives it mounts of its own
	cmd.Env = []string{containerVariable + "=" + string(must(json.Marshal(s)))}
	return cmd
}

// enterContainer does not return.
func enterContainer(description string) {
	var s sandbox
	check(json.Unmarshal([]byte(description), &s))
	protect := func(path string) {
		check(syscall.Mount("", path, "", syscall.MS_REMOUNT|syscall.MS_BIND|syscall.MS_RDONLY, ""))
	}
	check(os.MkdirAll(s.Root, 0o755))
	check(syscall.Mount(s.Root, s.Root, "", syscall.MS_BIND, ""))
	slices.SortFunc(s.Mounts, func(a, b mount) int { return strings.Compare(a.To, b.To) })
	for _, m := range s.Mounts {
		to := filepath.Join(s.Root, m.To)
		if must(os.Stat(m.From)).IsDir() {
			check(os.MkdirAll(to, 0o755))
		} else {
			check(os.MkdirAll(filepath.Dir(to), 0o755))
			must(os.OpenFile(to, os.O_CREATE, 0o644)).Close()
		}
		check(syscall.Mount(m.From, to, "", syscall.MS_BIND, ""))
		if m.ReadOnly {
			protect(to)
		}
	}
	if s.ReadOnly {
		protect(s.Root)
	}
	check(syscall.Chroot(s.Root))
	check(os.Chdir("/"))
	check(syscall.Setgroups(nil))
	check(syscall.Setgid(s.GID))
	check(syscall.Setuid(s.UID))
	check(syscall.Exec(s.Argv[0], s.Argv, s.Env))
}
