package serve

import (
	"testing"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/proto/forward"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

type buggySink struct {
	Sink
	aborted bool
}

func (s *buggySink) Take(*admission.Pass, lookup.Reply) { panic("a bug") }
func (s *buggySink) Abort()                             { s.aborted = true }

func TestAPanicAfterAWaitForTheDiskEndsOnlyThatConnection(t *testing.T) {
	sink := new(buggySink)
	ahead := &Batch{Queries: []forward.Query{{Published: 1}}, Asker: sink} // of the reading, which so needs no view
	(&missed{batch: ahead, sink: sink, reading: new(pinnedReading)}).Retry(new(admission.Pass), new(Scratch))
	if !sink.aborted {
		t.Error("the connection stays open, with a lookup that never ends")
	}
}
