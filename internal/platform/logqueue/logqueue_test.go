package logqueue

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
)

func TestAStalledReaderBlocksNobodyAndLearnsWhatItMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lines = 30_000
		reader, pipe := io.Pipe()
		w := New(pipe)
		for i := range lines {
			if _, _ = fmt.Fprintf(w, "%099d\n", i); i == 0 {
				synctest.Wait()
			}
		}
		w.Flush()
		go func() {
			w.Flush()
			pipe.Close()
		}()
		all, _ := io.ReadAll(reader)
		got := strings.Split(strings.TrimSpace(string(all)), "\n")
		kept, last := got[:len(got)-1], got[len(got)-1]
		if len(all) > 2*maxQueued+1000 || !strings.HasSuffix(last, fmt.Sprint("lines=", lines-len(kept))) {
			t.Fatalf("%d lines were kept, and the last is %q", len(kept), last)
		}
		for i, line := range kept {
			if line != fmt.Sprintf("%099d", i) {
				t.Fatalf("line %d is %q", i, line)
			}
		}
	})
}
