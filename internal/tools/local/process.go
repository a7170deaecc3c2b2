package local

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/hushdex/hushdex/internal/platform/auth"
)

// stopTimeout is longer than a process takes to drain and finish its requests.
const stopTimeout = 15 * time.Second

// newProbes returns a client that asks for /ready. It keeps no connection to a process that may be killed.
func newProbes(trust *tls.Config) *http.Client {
	return &http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: trust}}
}

// HasFlag reports whether a build's processes of one role take a flag, which those of an older build may lack.
func HasFlag(ctx context.Context, binary string, role auth.Role, flag string) bool {
	help, _ := exec.CommandContext(ctx, binary, string(role), "--help").Output() // one that does not run fails as it is started
	return bytes.Contains(help, []byte(" "+flag+" "))
}

// A Process is one member of a local cluster. Its methods may be called from any goroutine.
type Process struct {
	Role auth.Role
	Name string
	Zone string // of a node or a front
	Dir  string
	Log  string // the file that takes its output
	URL  string
	Mesh string
	// Argv and Env, which adds to the parent's environment, are read at each Start.
	Argv []string
	Env  []string

	log    *slog.Logger
	probes *http.Client

	mu   sync.Mutex
	last *run
}

// SetFlags gives flags other values, or adds them, for the next Start. It takes pairs of flag and value.
func (p *Process) SetFlags(pairs ...string) {
	for pair := range slices.Chunk(pairs, 2) {
		if i := slices.Index(p.Argv, pair[0]); i >= 0 {
			p.Argv[i+1] = pair[1]
		} else {
			p.Argv = append(p.Argv, pair...)
		}
	}
}

// SetBinary gives a process of a cluster another hushdex for the next Start.
func (p *Process) SetBinary(path string) { p.Argv[slices.Index(p.Argv, string(p.Role))-1] = path }

// Attached describes a process of no cluster, which writes to the standard error of this one and ends with it.
func Attached(argv []string) *Process {
	return &Process{Name: argv[0], Log: os.Stderr.Name(), Argv: argv, log: slog.Default()}
}

// A run is one start of a process, until it exits.
type run struct {
	*exec.Cmd
	exited chan struct{} // closed once ProcessState is set
}

// Start runs the process, unless it is running. It does not wait until it is ready.
func (p *Process) Start() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.last != nil && !p.last.ended() {
		return nil
	}
	output, err := os.OpenFile(p.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer output.Close()
	r := &run{exec.Command(p.Argv[0], p.Argv[1:]...), make(chan struct{})}
	r.Env = append(os.Environ(), p.Env...)
	r.Stdout, r.Stderr, r.SysProcAttr = output, output, &childAttributes
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // the parent that a child dies with is the thread that started it
		err := r.Start()
		if started <- err; err != nil {
			return
		}
		if err := r.Wait(); err != nil {
			p.log.Warn("a process ended, and is not restarted", "name", p.Name, "cause", err, "log", p.Log)
		}
		close(r.exited)
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	p.last = r
	return nil
}

func (r *run) ended() bool {
	select {
	case <-r.exited:
		return true
	default:
		return false
	}
}

// current returns the run under way, or nil.
func (p *Process) current() *run {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.last == nil || p.last.ended() {
		return nil
	}
	return p.last
}

// PID returns the process's ID, or 0 if it is not running.
func (p *Process) PID() int {
	if r := p.current(); r != nil {
		return r.Process.Pid
	}
	return 0
}

// signal returns a channel that is closed once the process is not running.
func (p *Process) signal(signals ...syscall.Signal) <-chan struct{} {
	r := p.current()
	if r == nil {
		gone := make(chan struct{})
		close(gone)
		return gone
	}
	for _, s := range signals {
		_ = r.Process.Signal(s) // fails only if it has just ended
	}
	return r.exited
}

// Kill ends the process as a crash would, and waits until it is gone.
func (p *Process) Kill() { <-p.signal(syscall.SIGKILL) }

// Stop asks the process to stop, kills it if it does not, and waits until it is gone.
func (p *Process) Stop() {
	select {
	case <-p.signal(syscall.SIGTERM, syscall.SIGCONT):
	case <-time.After(stopTimeout):
		p.Kill()
	}
}

// Freeze suspends the process, leaving its connections open.
func (p *Process) Freeze() { p.signal(syscall.SIGSTOP) }

// Thaw undoes Freeze.
func (p *Process) Thaw() { p.signal(syscall.SIGCONT) }

// WaitReady returns once the process answers /ready with 200. It fails if the process ends first.
func (p *Process) WaitReady(ctx context.Context) error {
	exited := p.signal()
	slow := time.NewTicker(10 * time.Second)
	defer slow.Stop()
	for {
		why := p.ready(ctx)
		if why == nil {
			return nil
		}
		select {
		case <-exited:
			return p.notRunning()
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready (%w): %w", p.Name, why, ctx.Err())
		case <-slow.C:
			p.log.Info("waiting for a process", "name", p.Name, "why", why)
		case <-time.After(50 * time.Millisecond):
		}
	}
}

func (p *Process) notRunning() error {
	return fmt.Errorf("%s is not running. The end of %s:\n%s", p.Name, p.Log, p.LogTail())
}

func (p *Process) ready(ctx context.Context) error {
	request, err := http.NewRequestWithContext(context.WithoutCancel(ctx), http.MethodGet, p.URL+"/ready", nil)
	if err != nil {
		return err
	}
	response, err := p.probes.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		why, _ := io.ReadAll(io.LimitReader(response.Body, 1024))
		return fmt.Errorf("%s: %s", response.Status, bytes.TrimSpace(why))
	}
	return nil
}

// LogTail returns the last lines that the process logged.
func (p *Process) LogTail() string {
	data, err := os.ReadFile(p.Log)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(data)), "\n")
	return strings.Join(lines[max(0, len(lines)-20):], "\n")
}
