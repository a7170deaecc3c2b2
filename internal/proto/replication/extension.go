package replication

import (
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/replication/panelpb"
)

// A ReportExtension has the fields that a Report has gained since its layout was fixed. A release that lacks one skips it, and sends it as zero.
type ReportExtension struct {
	// Program is the sender's version.Program.
	Program uint64
	// Cramped means that the node has less free space than four times its reserve.
	Cramped bool
	// ExportLag is the time since an exporter last had every visible change.
	ExportLag time.Duration
	// WasPlaced is set once the process has been in a group. If it is a spare now, it has been drained or replaced.
	WasPlaced bool
	// Stopping is set once a node has been told to stop. It may go on serving for some time.
	Stopping bool
	Space    Space
	// Use is nil in a server that has had no lookup.
	Use *Use
	// WantsReaders asks for NoticeExtension.Readers.
	WantsReaders bool
}

// Space describes a node's disk, in bytes. It is zero from a node that cannot tell, such as one of release ab2859b0.
type Space struct {
	// Capacity is how much the node may store in all, and Room how much more it can take now.
	Capacity uint64 `json:"capacity_bytes"`
	Room     uint64 `json:"room_bytes"`
	// Records is the part of its store that every node has, whatever its slots.
	Records uint64 `json:"record_bytes"`
	// Growth is what its store has gained in the last GrowthTime, which is 0 until that has been measured.
	Growth     uint64        `json:"growth_bytes"`
	GrowthTime time.Duration `json:"growth_ns"`
}

// Reached reports whether a store of some size has used up the capacity.
func (s Space) Reached(stored uint64) bool { return s.Capacity > 0 && stored >= s.Capacity }

// DaysLeft returns the time until the room is gone at the measured growth, or nil if there is none.
func (s Space) DaysLeft() *float64 {
	if s.Capacity == 0 || s.Growth == 0 || s.GrowthTime <= 0 {
		return nil
	}
	return new(float64(s.Room) / float64(s.Growth) * s.GrowthTime.Hours() / 24)
}

// A NoticeExtension is the same for a Notice.
type NoticeExtension struct {
	// ClusterVersion is as in package version. It is set only in a reply.
	ClusterVersion uint64
	// Importing says that a Disputed reply is for an unfinished import, and that nothing is wrong.
	Importing bool
	// HasTombstones says that every recent removal has left one in the log. It is set only in a reply.
	HasTombstones bool
	// Denied lists, in order, the providers that the operator has denied. It is set only in a reply to an exporter.
	Denied []index.ProviderNumber
	// Use is set only in a reply, and Readers only if that was asked for. Those are the published map's.
	Use     *Use
	Readers *index.Readers
}

func (e ReportExtension) extensionProto() *panelpb.ReportExtension {
	if e == (ReportExtension{}) {
		return nil
	}
	return &panelpb.ReportExtension{
		Program: e.Program, Cramped: e.Cramped, ExportLag: int64(e.ExportLag), WasPlaced: e.WasPlaced,
		Capacity: e.Space.Capacity, Room: e.Space.Room, RecordBytes: e.Space.Records, Growth: e.Space.Growth, GrowthTime: int64(e.Space.GrowthTime),
		Use: e.Use.proto(), WantsReaders: e.WantsReaders, Stopping: e.Stopping,
	}
}

func reportExtensionOf(carrier *panelpb.PanelReport) ReportExtension {
	m := carrier.GetExtension()
	return ReportExtension{
		Program: m.GetProgram(), Cramped: m.GetCramped(), ExportLag: time.Duration(m.GetExportLag()), WasPlaced: m.GetWasPlaced(),
		Space: Space{Capacity: m.GetCapacity(), Room: m.GetRoom(), Records: m.GetRecordBytes(), Growth: m.GetGrowth(), GrowthTime: time.Duration(m.GetGrowthTime())},
		Use:   useOf(m.GetUse()), WantsReaders: m.GetWantsReaders(), Stopping: m.GetStopping(),
	}
}

func (e NoticeExtension) extensionProto() *panelpb.NoticeExtension {
	if e.ClusterVersion == 0 && !e.Importing && !e.HasTombstones && len(e.Denied) == 0 && e.Use == nil && e.Readers == nil {
		return nil
	}
	return &panelpb.NoticeExtension{
		ClusterVersion: e.ClusterVersion, Importing: e.Importing, HasTombstones: e.HasTombstones, Denied: convert[uint32](e.Denied),
		Use: e.Use.proto(), Readers: encodeReaders(e.Readers),
	}
}

func noticeExtensionOf(carrier *panelpb.PanelNotice) NoticeExtension {
	m := carrier.GetExtension()
	return NoticeExtension{
		ClusterVersion: m.GetClusterVersion(), Importing: m.GetImporting(), HasTombstones: m.GetHasTombstones(), Denied: convert[index.ProviderNumber](m.GetDenied()),
		Use: useOf(m.GetUse()), Readers: decodeReaders(m.GetReaders()),
	}
}

func convert[To, From ~uint32](list []From) (converted []To) {
	for _, n := range list {
		converted = append(converted, To(n))
	}
	return converted
}
