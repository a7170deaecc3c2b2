package raftlog

import (
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hushdex/hushdex/internal/platform/loop"
)

// A seating is what a member's disk says of its place among the members, which its configuration may no longer match.
type seating struct {
	// listed is Config.Peers in order.
	listed []loop.Addr
	// size is how many members the catalog was configured with, or 0 if the disk does not say.
	size uint64
	// seat is idOf the address by which the members knew this disk, or 0.
	seat uint64
	// moved is set while the members go by listed, and the log by their former addresses.
	moved bool
}

// sizeDoubt is an error while the configured list is of another size than the disk knows, and no
// member has shown that the log changed it. Majorities of two such lists need not meet.
func (m *Member) sizeDoubt() error {
	if m.members.index == 0 && m.seating.size == unseated {
		return errors.New("`hushdex catalog add` or `replace` has yet to add it to the members")
	}
	if size := m.seating.size; m.members.index == 0 && size != 0 && size != uint64(len(m.members.addrs)) {
		return fmt.Errorf("it belongs to a catalog of %d members, but %d are listed", size, len(m.members.addrs))
	}
	return nil
}

// followMove takes on the configured list in place of the log's, if the members have restarted at new
// addresses: all that are listed have that same list, and between them they have every member's disk.
func (m *Member) followMove() {
	listed := m.seating.listed
	if m.node != nil || m.members.index == 0 || slices.Equal(listed, slices.Sorted(slices.Values(m.members.addrs))) {
		return
	}
	seats := []uint64{m.seating.seat}
	for _, addr := range listed {
		if a := m.peer(addr).answer; a != nil && a.members.index == m.members.index && slices.Equal(a.listed, listed) {
			seats = append(seats, a.seat)
		}
	}
	slices.Sort(seats)
	if len(seats) == len(listed) && slices.Equal(seats, slices.Sorted(slices.Values(m.members.confState().GetVoters()))) {
		m.cfg.Log.Info("the catalog's members have new addresses", "members", listed, "were", m.members.addrs)
		m.adopt(membership{m.members.index, listed})
		m.seating.moved = true
	}
}

// logMove makes the new addresses the log's. Raft drops the entry while an earlier one is under way.
func (m *Member) logMove() {
	if m.seating.moved && m.leading() {
		_ = m.proposeMembers(pb.ConfChangeAddNode, m.cfg.Self, m.members) // It is tried again in a second.
	}
}
