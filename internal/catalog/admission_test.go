package catalog

import (
	"slices"
	"testing"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
)

func TestOneSourceGetsMostOfTheRoomAndLeavesSomeForOthers(t *testing.T) {
	const stepSize = 1 << 20
	for groups, share := range map[int]int{1: sharePerGroup, 16: minUnpublished * 3 / 4, 100: maxUnpublished * 3 / 4} {
		s := newStage(t)
		_, l := s.leader()
		// The clock stands still, so nothing is published, and only the number of groups matters.
		shards := *l.shards
		shards.Groups = slices.Repeat(shards.Groups, groups)
		l.shards = &shards
		admitted := func(source string, steps int) int {
			for range steps {
				l.onStep(caller{role: auth.Ingest}, control.Step{Source: source, Command: make([]byte, stepSize-64)}.Append(nil))
			}
			return l.sources[source].unpublished
		}
		if got := admitted("large", share/stepSize+4); got < share || got > share+stepSize {
			t.Errorf("%d groups: a lone source got %d bytes, want %d", groups, got, share)
		}
		admitted("second", minUnpublished/stepSize)
		if admitted("third", 1) == 0 {
			t.Errorf("%d groups: two large sources left no room for a third", groups)
		}
	}
}
