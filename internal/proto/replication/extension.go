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
}

func (e ReportExtension) extensionProto() *panelpb.ReportExtension {
	if e == (ReportExtension{}) {
		return nil
	}
	return &panelpb.ReportExtension{Program: e.Program, Cramped: e.Cramped, ExportLag: int64(e.ExportLag)}
}

func reportExtensionOf(carrier *panelpb.PanelReport) ReportExtension {
	m := carrier.GetExtension()
	return ReportExtension{Program: m.GetProgram(), Cramped: m.GetCramped(), ExportLag: time.Duration(m.GetExportLag())}
}

func (e NoticeExtension) extensionProto() *panelpb.NoticeExtension {
	if e.ClusterVersion == 0 && !e.Importing && !e.HasTombstones && len(e.Denied) == 0 {
		return nil
	}
	return &panelpb.NoticeExtension{ClusterVersion: e.ClusterVersion, Importing: e.Importing, HasTombstones: e.HasTombstones, Denied: convert[uint32](e.Denied)}
}

func noticeExtensionOf(carrier *panelpb.PanelNotice) NoticeExtension {
	m := carrier.GetExtension()
	return NoticeExtension{
		ClusterVersion: m.GetClusterVersion(), Importing: m.GetImporting(), HasTombstones: m.GetHasTombstones(), Denied: convert[index.ProviderNumber](m.GetDenied()),
	}
}

func convert[To, From ~uint32](list []From) (converted []To) {
	for _, n := range list {
		converted = append(converted, To(n))
	}
	return converted
}
