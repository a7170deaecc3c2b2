package panel

import (
	"fmt"
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

func TestWithoutZonesThePanelOutlivesAnyHost(t *testing.T) {
	const hosts, groups = 3, 9
	var candidates []candidate
	for i := range hosts * groups {
		s := new(session.Session)
		s.Node = index.Node{Name: fmt.Sprint(i), Mesh: fmt.Sprintf("%c:%d", 'a'+i/groups, 7000+i)}
		s.Panel.Process = replication.ProcessID(i)
		candidates = append(candidates, candidate{s, index.GroupID(1 + i%groups)})
	}
	seats, onHost := choose(candidates), map[byte]int{}
	for _, seat := range seats {
		if onHost[seat.Mesh[0]]++; len(seats)-onHost[seat.Mesh[0]] < quorumOf(len(seats)) {
			t.Fatalf("one host has too many of %+v", seats)
		}
	}
}
