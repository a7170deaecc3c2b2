package admission

import (
	"fmt"
	"os"
	"strconv"
"strings"
	"sync/atomic"
	"syscall"
	"time"

	dto "github.com/prometheus/client_model/go"
)

func X(name string, def int) int {
	if n, err := strconv.Atoi(os.Getenv("HX_" + name)); err == nil {
		return n
	}
	return def
}

var paused atomic.Int64

func (s *Scheduler) trace() {
	if X("TRACE", 0) == 0 {
		return
	}
	var last [3]histogram
	var lr [2]float64
	var lc int64
	for range time.Tick(500 * time.Millisecond) {
		s.mu.Lock()
		now := [3]histogram{s.metrics.waits[CPU], s.metrics.waits[Disk], s.metrics.reads}
		line := fmt.Sprintf("TR %s room %d slots %d/%d q %d/%d", time.Now().Format("04:05.0"), s.queue.Room(), s.queue.busy[Disk], s.queue.slots(Disk), s.queue.Len(CPU), s.queue.Len(Disk))
		s.mu.Unlock()
		for i, name := range []string{"cpu", "dq", "rd"} {
			var c [12]uint64
			for k := range c {
				c[k] = now[i].counts[k] - last[i].counts[k]
			}
			line += fmt.Sprintf(" %s[%d %d %d %d %d]", name, c[0]+c[1]+c[2]+c[3], c[4], c[5], c[6], c[7]+c[8]+c[9]+c[10]+c[11])
		}
		last = now
		for r := range 2 {
			var m dto.Metric
			s.metrics.refusals[r][Shed].Write(&m)
			line += fmt.Sprintf(" shed %.0f", m.Counter.GetValue()-lr[r])
			lr[r] = m.Counter.GetValue()
		}
		var u syscall.Rusage
		syscall.Getrusage(0, &u)
		c := u.Utime.Nano() + u.Stime.Nano()
		p, _ := syscall.Getpriority(0, 0)
		fmt.Fprintln(os.Stderr, line, "paused", paused.Swap(0), "used", (c-lc)/5e6, "nice", 20-p)
		lc = c
	}
}
var V struct{ Pause, Back, Cost, Age, Gap, Nice, Slice, A, B, C int }

func init() {
	load := func() {
		m := map[string]int{"pause": 1, "gap": 10000, "nice": 1}
		b, _ := os.ReadFile(os.Getenv("HX_FILE"))
		for _, f := range strings.Fields(os.Getenv("HX")+" "+string(b)) {
			k, v, _ := strings.Cut(f, "=")
			m[k], _ = strconv.Atoi(v)
		}
		V.Pause, V.Back, V.Cost, V.Age, V.Gap, V.Nice, V.Slice, V.A, V.B, V.C = m["pause"], m["back"], m["cost"], m["age"], m["gap"], m["nice"], m["slice"], m["a"], m["b"], m["c"]
	}
	load()
	if os.Getenv("HX_FILE") != "" {
		go func() {
			for range time.Tick(100 * time.Millisecond) {
				load()
			}
		}()
	}
}
