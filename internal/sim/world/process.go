package world

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

// A Program is a running state machine. Close is called after a crash too, to
// free memory: what it writes then is lost.
type Program interface {
	Receive(loop.Message)
	Close() error
}

// A Boot starts a program.
type Boot func(env loop.Env, fs vfs.FS, log *slog.Logger) (Program, error)

// A Process is one machine, with its disk and the program that it runs.
type Process struct {
	Addr loop.Addr
	Role auth.Role
	Disk *Disk
	// A job takes up to Healthy and Slowness together.
	Healthy, Slowness time.Duration
	// Err is why the program last failed to start or halted, until it next starts.
	Err error

	world       *World
	boot        Boot
	incarnation *incarnation
}

// Add adds a process with an empty disk, not yet started.
func (w *World) Add(addr loop.Addr, role auth.Role, boot Boot) *Process {
	p := &Process{Addr: addr, Role: role, Disk: newDisk(w), Healthy: 3 * time.Millisecond, world: w, boot: boot}
	w.processes[addr] = p
	return p
}

// Program returns the running program, or nil.
func (p *Process) Program() Program {
	if p.incarnation == nil {
		return nil
	}
	return p.incarnation.program
}

// Awake reports whether the process runs and is not frozen.
func (p *Process) Awake() bool { return p.incarnation != nil && p.incarnation.frozen == 0 }

// Start starts the program, unless it runs.
func (p *Process) Start() {
	if p.incarnation != nil {
		return
	}
	w := p.world
	l := &incarnation{
		Process: p, offset: w.Upto(time.Hour), rate: 1 + w.Drift*(2*w.Rand.Float64()-1),
		random: rand.New(rand.NewPCG(w.Rand.Uint64(), 0)), queues: map[loop.Queue][]job{},
	}
	p.incarnation, p.Err = l, nil
	program, err := p.boot(l, p.Disk.mount(), w.logger(p.Addr))
	if err != nil {
		l.Halt(err)
	} else {
		l.program = program
	}
	l.run(func() {})
}

func (w *World) logger(addr loop.Addr) *slog.Logger {
	if w.Log == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(w.Log, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			a.Value = slog.DurationValue(w.now.Round(time.Millisecond))
		}
		return a
	}})).With("at", addr)
}

// Crash stops the process at once. If the power is cut too, what was not synced may be lost or torn.
func (p *Process) Crash(powerCut bool) {
	p.Disk.crash(powerCut)
	p.end()
}

// CutPowerMidWrite cuts the power within one of the next few operations on the disk.
// Crash calls that off.
func (p *Process) CutPowerMidWrite() { p.Disk.fuse = 1 + p.world.Rand.IntN(8) }

func (p *Process) end() {
	if program := p.Program(); program != nil {
		_ = program.Close()
	}
	p.incarnation = nil
}

// Freeze holds back all that is due to the running program until thaw is called. Its clock goes on.
func (p *Process) Freeze() (thaw func()) {
	l := p.incarnation
	if l == nil {
		return func() {}
	}
	l.frozen++
	return func() {
		l.frozen--
		held := l.held
		l.held = nil
		for _, f := range held {
			l.Post(f)
		}
	}
}

// SetClockBack is what a hypervisor does to a frozen machine whose clocks it stops too.
func (p *Process) SetClockBack(d time.Duration) {
	p.incarnation.offset -= time.Duration(float64(d) * p.incarnation.rate)
}

// An incarnation is the Env of one run of a program.
type incarnation struct {
	*Process
	program Program
	offset  time.Duration
	rate    float64
	random  *rand.Rand
	queues  map[loop.Queue][]job
	frozen  int
	held    []func()
}

type job struct{ work, done func() }

func (l *incarnation) run(f func()) {
	switch {
	case l.incarnation != l:
	case l.frozen > 0:
		l.held = append(l.held, f)
	default:
		f()
		if l.Err != nil || !l.Disk.mounted {
			l.Crash(false)
		}
	}
}

func (l *incarnation) Send(to loop.Addr, lane loop.Lane, payload []byte) {
	if l.incarnation == l && l.Disk.mounted {
		l.world.send(l.Process, to, lane, payload)
	}
}

func (l *incarnation) Now() time.Duration {
	return l.offset + time.Duration(float64(l.world.now)*l.rate)
}
func (l *incarnation) Post(f func())    { l.world.After(0, func() { l.run(f) }) }
func (l *incarnation) Rand() *rand.Rand { return l.random }
func (l *incarnation) Halt(err error)   { l.Err = err }

func (l *incarnation) After(d time.Duration, f func()) {
	// A little more, so that rounding never makes a timer early.
	l.world.After(time.Duration(float64(max(d, 0))/l.rate)+2, func() { l.run(f) })
}

func (l *incarnation) Work(q loop.Queue, work, done func()) {
	l.queues[q] = append(l.queues[q], job{work, done})
	if len(l.queues[q]) == 1 {
		l.serve(q)
	}
}

// serve does the queue's first job. Other events come both before the work and between it and done.
func (l *incarnation) serve(q loop.Queue) {
	j, delay := l.queues[q][0], l.world.Upto(l.Healthy+l.Slowness)
	l.After(delay*3/4, func() {
		j.work()
		l.After(delay/4, func() {
			l.queues[q] = l.queues[q][1:]
			if len(l.queues[q]) > 0 {
				l.serve(q)
			}
			if j.done != nil {
				j.done()
			}
		})
	})
}
