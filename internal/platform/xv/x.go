// Package xv has switches for an experiment.
package xv

import (
	"os"
	"strconv"
	"strings"
	"time"
)

var V struct{ Nice, Slice, Round, Room, Gap, A, B int }

func init() {
	load := func() {
		m := map[string]int{"nice": 1, "round": 1000, "room": 4, "gap": 8}
		b, _ := os.ReadFile(os.Getenv("HX_FILE"))
		for _, f := range strings.Fields(os.Getenv("HX") + " " + string(b)) {
			k, v, _ := strings.Cut(f, "=")
			m[k], _ = strconv.Atoi(v)
		}
		V.Nice, V.Slice, V.Round, V.Room, V.Gap, V.A, V.B = m["nice"], m["slice"], m["round"], m["room"], m["gap"], m["a"], m["b"]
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
