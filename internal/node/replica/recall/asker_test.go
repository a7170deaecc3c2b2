package recall

import (
	"testing"

	"github.com/hushdex/hushdex/internal/proto/replication"
)

func TestARecordCountsOnlyIfNoLaterRemovalCanHaveBeenMissed(t *testing.T) {
	older := replication.RemovalReply{Through: 5, Context: replication.RemovedContext{Sealed: []byte("older")}}
	newer := replication.RemovalReply{After: 4, Through: 12, Context: replication.RemovedContext{Sealed: []byte("newer")}}
	for name, test := range map[string]struct {
		replies []replication.RemovalReply
		want    string
		certain bool
	}{
		"a gap":           {[]replication.RemovalReply{older, {After: 6, Through: 12}}, "", false},
		"no gap":          {[]replication.RemovalReply{older, {After: 5, Through: 12}}, "older", true},
		"removed twice":   {[]replication.RemovalReply{older, newer}, "newer", true},
		"never removed":   {[]replication.RemovalReply{{Through: 10}}, "", true},
		"never its owner": {[]replication.RemovalReply{{}}, "", false},
	} {
		s := search{replies: test.replies}
		s.request.AtLeast = 10
		if got, certain := s.conclude(); string(got.Sealed) != test.want || certain != test.certain {
			t.Errorf("%s: got %q, and certain is %v", name, got.Sealed, certain)
		}
	}
}
