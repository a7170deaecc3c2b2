package site

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// stopTimeout is longer than a server takes to drain, or the providers to save their bookmarks.
const stopTimeout = 20 * time.Second

// A daemon is a process that outlives the command which started it. A file in the data folder tells later commands of it.
type daemon struct {
	PID int `json:"pid"`
	// Began, in ticks since the machine started, tells it from a later process with its ID.
	Began   uint64 `json:"began"`
	Cluster string `json:"cluster"`
	// Settings is all that it must be restarted to change.
	Settings string `json:"settings"`
}

func (s *Site) daemonFile(r role) string { return filepath.Join(s.Data, string(r)+".pid") }
func (s *Site) logFile(r role) string    { return filepath.Join(s.Out, string(r)+".log") }

// running returns this host's process of a role, or nil.
func (s *Site) running(r role) *daemon {
	var d daemon
	text, err := os.ReadFile(s.daemonFile(r))
	if err != nil || json.Unmarshal(text, &d) != nil || !d.alive() {
		return nil // which a file that a power cut has emptied means too
	}
	return &d
}

func stat(pid int) (procfs.ProcStat, error) {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return p.Stat()
}

func (d *daemon) alive() bool {
	now, err := stat(d.PID)
	return err == nil && now.Starttime == d.Began && now.State != "Z"
}

// start runs a role's process, with its standard output in a file if one is named.
func (s *Site) start(l launch, output string) error {
	log, err := os.OpenFile(s.logFile(l.role), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(l.argv[0], l.argv[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Setsid: true}
	if output != "" {
		f, err := os.Create(output)
		if err != nil {
			return err
		}
		defer f.Close()
		cmd.Stdout = f
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	began, statErr := stat(cmd.Process.Pid)
	text, err := json.Marshal(daemon{cmd.Process.Pid, began.Starttime, l.cluster, l.settings})
	return errors.Join(statErr, err, os.WriteFile(s.daemonFile(l.role), text, 0o600))
}

// stop asks a role's process to stop, if there is one, kills it if it does not, and waits until it is gone.
func (s *Site) stop(ctx context.Context, r role) error {
	if d := s.running(r); d != nil {
		_, _ = syscall.Kill(d.PID, syscall.SIGTERM), syscall.Kill(d.PID, syscall.SIGCONT) // it may have just ended
		for began := time.Now(); d.alive(); time.Sleep(20 * time.Millisecond) {
			if ctx.Err() != nil {
				return fmt.Errorf("stop the %s: %w", r, context.Cause(ctx))
			}
			if time.Since(began) > stopTimeout {
				_ = syscall.Kill(d.PID, syscall.SIGKILL)
			}
		}
	}
	if err := os.Remove(s.daemonFile(r)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Down stops this host's processes, the catalog's last.
func (s *Site) Down(ctx context.Context) (err error) {
	for _, r := range slices.Backward(roles) {
		err = errors.Join(err, s.stop(ctx, r))
	}
	return err
}

func (s *Site) lastLogLine(r role) string {
	log, err := os.ReadFile(s.logFile(r))
	if err != nil {
		return err.Error()
	}
	log = bytes.TrimSpace(log)
	return strings.ToValidUTF8(string(log[bytes.LastIndexByte(log, '\n')+1:]), "?")
}
