package raftlog

import (
	"encoding/binary"
	"slices"
	"sort"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hushdex/hushdex/internal/catalog/table"
)

// Members that were rolled back together go on from an earlier point, so their log parts from that on any disk that was
// not. Raft takes two entries of one term and index for the same, and would mix the logs. So no term is used twice: where
// a rollback can go unseen, the term leaps by a random amount. Every message names its sender's newest committed entry,
// every member knows for ever in which term each entry was made, and two that disagree ignore each other.

// maxLeap makes it about one in a billion that an election of one history has a given term of another.
const maxLeap = 1 << 30

// termSpace has a row for each term, under the index of its first entry. Release 202b94c and earlier ones wrote none.
var termSpace = []byte{table.ConsensusSpace, 't'}

func writeTermStart(t table.Writer, first entryID) {
	t.Set(binary.BigEndian.AppendUint64(termSpace, first.index), binary.BigEndian.AppendUint64(nil, first.term))
}

func readTermStarts(t table.Reader) (starts []entryID) {
	t.Scan(termSpace, table.PrefixEnd(termSpace), func(key, row []byte) bool {
		starts = append(starts, entryID{binary.BigEndian.Uint64(row), binary.BigEndian.Uint64(key[len(termSpace):])})
		return true
	})
	return starts
}

// leap returns the least term for a member to join in. If those that have
// joined meet every majority, they remember all terms. Otherwise there is no leader to depose, and members
// that survey each other draw the same number, so that their first election succeeds.
func (m *Member) leap() uint64 {
	joined, random, term := 0, m.incarnation.id, max(m.term, m.applier.applied.term)
	for p := range m.others() {
		if p.answer != nil {
			random ^= p.incarnation
			if p.answer.surveyed {
				joined++
			} else { // One that has joined has leapt already.
				term = max(term, p.answer.term, p.answer.applied.term)
			}
		}
	}
	if term == 0 || joined > len(m.members.addrs)-m.members.quorum() {
		return term
	}
	return term + random>>1%maxLeap
}

// settled returns the newest entry that this member knows to be committed.
func (m *Member) settled() entryID {
	if m.applier.applied.index > m.log.commit {
		return m.applier.applied
	}
	term, _ := m.log.term(m.log.commit)
	return entryID{term, m.log.commit}
}

// rulesOut reports whether this member knows that another entry was committed in id's place.
func (m *Member) rulesOut(id entryID) bool {
	if term, held := m.log.term(id.index); held && id.index <= m.log.commit {
		return term != id.term
	}
	starts := m.applier.termStarts
	n := sort.Search(len(starts), func(i int) bool { return starts[i].index > id.index })
	return n > 0 && id.index <= m.applier.delivered && starts[n-1].term != id.term
}

// rewrites reports whether a leader's append would replace committed entries. That
// shows a log that has parted only past what its member knows to be committed.
func (m *Member) rewrites(msg *pb.Message) bool {
	return msg.GetTerm() >= m.term && (m.rulesOut(entryID{msg.GetLogTerm(), msg.GetIndex()}) ||
		slices.ContainsFunc(msg.GetEntries(), func(e *pb.Entry) bool { return m.rulesOut(entryID{e.GetTerm(), e.GetIndex()}) }))
}
