package replication

import "github.com/hushdex/hushdex/internal/proto/replication/panelpb"

// A ReportExtension has the fields that a Report has gained since its layout was fixed. A release that lacks one skips it, and sends it as zero.
type ReportExtension struct {
	// Program is the sender's version.Program.
	Program uint64
	// Cramped means that the node has less free space than four times its reserve.
	Cramped bool
}

// A NoticeExtension is the same for a Notice.
type NoticeExtension struct {
	// ClusterVersion is as in package version. It is set only in a reply.
	ClusterVersion uint64
	// Importing says that a Disputed reply is for an unfinished import, and that nothing is wrong.
	Importing bool
	// HasTombstones says that every recent removal has left one in the log. It is set only in a reply.
	HasTombstones bool
}

func (e ReportExtension) extensionProto() *panelpb.ReportExtension {
	if e == (ReportExtension{}) {
		return nil
	}
	return &panelpb.ReportExtension{Program: e.Program, Cramped: e.Cramped}
}

func reportExtensionOf(carrier *panelpb.PanelReport) ReportExtension {
	m := carrier.GetExtension()
	return ReportExtension{Program: m.GetProgram(), Cramped: m.GetCramped()}
}

func (e NoticeExtension) extensionProto() *panelpb.NoticeExtension {
	if e == (NoticeExtension{}) {
		return nil
	}
	return &panelpb.NoticeExtension{ClusterVersion: e.ClusterVersion, Importing: e.Importing, HasTombstones: e.HasTombstones}
}

func noticeExtensionOf(carrier *panelpb.PanelNotice) NoticeExtension {
	m := carrier.GetExtension()
	return NoticeExtension{ClusterVersion: m.GetClusterVersion(), Importing: m.GetImporting(), HasTombstones: m.GetHasTombstones()}
}
