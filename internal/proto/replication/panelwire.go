package replication

import (
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication/panelpb"
)

// This file converts the types of panel.go to protobuf and back.

func each[From, To any](items []From, convert func(From) To) (converted []To) {
	for _, item := range items {
		converted = append(converted, convert(item))
	}
	return converted
}

func numbers[To, From ~uint64](items []From) []To {
	return each(items, func(n From) To { return To(n) })
}

// Append encodes f.
func (f HostLocks) Append(dst []byte) []byte {
	return codec.AppendUint(codec.AppendUint(dst, f[0]), f[1])
}

// ReadHostLocks decodes HostLocks.
func ReadHostLocks(r *codec.Reader) HostLocks { return HostLocks{r.Uint64(), r.Uint64()} }

// Proto converts p.
func (p Panel) Proto() *panelpb.Panel {
	return &panelpb.Panel{
		Id: uint64(p.ID), Number: p.Number, Quorum: uint32(p.Quorum), Outlast: int64(p.Outlast), Grant: int64(p.Grant),
		Seats: each(p.Seats, func(s Seat) *panelpb.Seat {
			return &panelpb.Seat{Name: []byte(s.Name), Mesh: []byte(s.Mesh), Process: uint64(s.Process), Folder: s.HostLocks[0], Port: s.HostLocks[1]}
		}),
		Members: each(p.Members, func(a loop.Addr) []byte { return []byte(a) }),
	}
}

// PanelOf converts a Panel back.
func PanelOf(m *panelpb.Panel) Panel {
	return Panel{
		ID: PanelID(m.GetId()), Number: m.GetNumber(), Quorum: int(m.GetQuorum()), Outlast: time.Duration(m.GetOutlast()), Grant: time.Duration(m.GetGrant()),
		Seats: each(m.GetSeats(), func(s *panelpb.Seat) Seat {
			return Seat{string(s.Name), string(s.Mesh), ProcessID(s.Process), HostLocks{s.Folder, s.Port}}
		}),
		Members: each(m.GetMembers(), func(a []byte) loop.Addr { return loop.Addr(a) }),
	}
}

// Proto converts l. The zero value gives nil.
func (l LatestPanel) Proto() *panelpb.LatestPanel {
	if l == (LatestPanel{}) {
		return nil
	}
	return &panelpb.LatestPanel{Id: uint64(l.ID), Number: l.Number, Outlast: int64(l.Outlast), Restore: l.Restore}
}

// LatestPanelOf converts a LatestPanel back.
func LatestPanelOf(m *panelpb.LatestPanel) LatestPanel {
	return LatestPanel{PanelID(m.GetId()), m.GetNumber(), time.Duration(m.GetOutlast()), m.GetRestore()}
}

func (b Bound) proto() *panelpb.Bound {
	return &panelpb.Bound{Position: uint64(b.Position), Epoch: uint64(b.Epoch), Digest: uint64(b.Digest)}
}

func boundOf(m *panelpb.Bound) Bound {
	return Bound{Mark{index.Position(m.GetPosition()), Epoch(m.GetEpoch())}, Digest(m.GetDigest())}
}

func (m PanelReport) append(dst []byte, extension *panelpb.ReportExtension) []byte {
	return codec.AppendProto(dst, &panelpb.PanelReport{
		Extension: extension,
		Process:   uint64(m.Process), Roster: uint64(m.Roster), Bound: m.Bound.proto(), Cleared: uint64(m.Cleared),
		Granting: m.Granting, Away: m.Away, Stopping: m.Stopping, Latest: m.Latest.Proto(), LatestStored: m.LatestStored,
		Panels: each(m.Panels, func(p KnownPanel) *panelpb.KnownPanel {
			return &panelpb.KnownPanel{Id: uint64(p.ID), Number: p.Number, Outlast: int64(p.Outlast), Seated: p.Seated}
		}),
	})
}

func panelReportOf(m *panelpb.PanelReport) PanelReport {
	return PanelReport{
		Process: ProcessID(m.Process), Roster: RosterID(m.Roster), Bound: boundOf(m.Bound), Cleared: index.Position(m.Cleared),
		Granting: m.Granting, Away: m.Away, Stopping: m.Stopping, Latest: LatestPanelOf(m.Latest), LatestStored: m.LatestStored,
		Panels: each(m.Panels, func(p *panelpb.KnownPanel) KnownPanel {
			return KnownPanel{PanelID(p.Id), p.Number, time.Duration(p.Outlast), p.Seated}
		}),
	}
}

func (m PanelNotice) append(dst []byte, extension *panelpb.NoticeExtension) []byte {
	return codec.AppendProto(dst, &panelpb.PanelNotice{
		Bound: m.Bound.proto(), Raise: m.Raise, Roster: uint64(m.Roster), Listed: m.Listed, Panels: each(m.Panels, Panel.Proto), Renewed: numbers[uint64](m.Renewed),
		Latest: m.Latest.Proto(), Extension: extension,
	})
}

func panelNoticeOf(m *panelpb.PanelNotice) PanelNotice {
	return PanelNotice{boundOf(m.Bound), m.Raise, RosterID(m.Roster), m.Listed, each(m.Panels, PanelOf), numbers[PanelID](m.Renewed), LatestPanelOf(m.Latest)}
}

func (m Renewal) append(dst []byte) []byte {
	return codec.AppendProto(append(dst, kindRenewal), &panelpb.Renewal{Process: uint64(m.Process), Sent: int64(m.Sent), Panels: numbers[uint64](m.Panels)})
}

func readRenewal(r *codec.Reader) Message {
	m := codec.Proto(r, new(panelpb.Renewal))
	return Renewal{ProcessID(m.Process), time.Duration(m.Sent), numbers[PanelID](m.Panels)}
}

func (m GrantRequest) proto() *panelpb.GrantRequest {
	return &panelpb.GrantRequest{Cluster: uint64(m.Cluster), Panel: uint64(m.Panel), Asker: uint64(m.Asker), Sent: int64(m.Sent)}
}

func grantRequestOf(m *panelpb.GrantRequest) GrantRequest {
	return GrantRequest{ClusterID(m.GetCluster()), PanelID(m.GetPanel()), ProcessID(m.GetAsker()), time.Duration(m.GetSent())}
}

func (m GrantRequest) append(dst []byte) []byte {
	return codec.AppendProto(append(dst, kindGrantRequest), m.proto())
}

func readGrantRequest(r *codec.Reader) Message {
	return grantRequestOf(codec.Proto(r, new(panelpb.GrantRequest)))
}

func (m Grant) append(dst []byte) []byte {
	return codec.AppendProto(append(dst, kindGrant), &panelpb.Grant{
		Request: m.Request.proto(), Seat: uint64(m.Seat), Bound: m.Bound.proto(), Lasts: int64(m.Lasts), Published: uint64(m.Published),
	})
}

func readGrant(r *codec.Reader) Message {
	m := codec.Proto(r, new(panelpb.Grant))
	return Grant{grantRequestOf(m.Request), ProcessID(m.Seat), boundOf(m.Bound), time.Duration(m.Lasts), index.Position(m.Published)}
}

func (m PanelQuery) append(dst []byte) []byte {
	return codec.AppendProto(append(dst, kindPanelQuery), &panelpb.PanelQuery{Cluster: uint64(m.Cluster)})
}

func readPanelQuery(r *codec.Reader) Message {
	return PanelQuery{ClusterID(codec.Proto(r, new(panelpb.PanelQuery)).Cluster)}
}

func (m PanelList) append(dst []byte) []byte {
	return codec.AppendProto(append(dst, kindPanelList), &panelpb.PanelList{Cluster: uint64(m.Cluster), Panels: each(m.Panels, Panel.Proto)})
}

func readPanelList(r *codec.Reader) Message {
	m := codec.Proto(r, new(panelpb.PanelList))
	return PanelList{ClusterID(m.Cluster), each(m.Panels, PanelOf)}
}
