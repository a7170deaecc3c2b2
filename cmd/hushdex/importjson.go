package main

import (
	"errors"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"

	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/tools/importer"
)

const dryRunJSONUsage = "with --dry-run, print JSON"

var errJSONNeedsDryRun = errors.New("--json needs --dry-run")

// A planLine is one line of an import's dry run, for programs.
type planLine struct {
	// Action is "allow", "deny", "allow-publisher", "leave-out" or "check".
	Action    string                `json:"action"`
	Provider  peer.ID               `json:"provider,omitempty"`
	Publisher peer.ID               `json:"publisher,omitempty"`
	Addrs     []multiaddr.Multiaddr `json:"addrs,omitempty"`
	ServeOnly bool                  `json:"serve_only,omitempty"`
	Text      string                `json:"text,omitempty"`
}

func importLines(plan *importer.Plan) []planLine {
	lines := slices.Concat(noteLines("leave-out", plan.LeftOut), noteLines("check", plan.Doubts), peerLines("deny", plan.Denials))
	for _, p := range slices.Concat(plan.Earlier, plan.Providers) {
		lines = append(lines, planLine{Action: "allow", Provider: p.ID, Publisher: p.Publisher, Addrs: p.Addrs})
	}
	for _, p := range plan.Providers {
		if why := plan.Unread(p); why != "" {
			lines = append(lines, planLine{Action: "check", Provider: p.ID, Text: why})
		}
	}
	return append(lines, grantLines(plan.Grants)...)
}

func policyLines(plan *importer.PolicyPlan) []planLine {
	lines := slices.Concat(peerLines("deny", plan.Deny), peerLines("allow", plan.Allow), grantLines(plan.Grants), noteLines("check", plan.Doubts))
	for _, text := range plan.Blankets {
		lines = append(lines, planLine{Action: "leave-out", Text: text})
	}
	return lines
}

func peerLines(action string, ids []peer.ID) (lines []planLine) {
	for _, id := range ids {
		lines = append(lines, planLine{Action: action, Provider: id})
	}
	return lines
}

func noteLines(action string, notes []importer.Note) (lines []planLine) {
	for _, note := range notes {
		lines = append(lines, planLine{Action: action, Provider: note.Provider, Text: note.Text})
	}
	return lines
}

func grantLines(grants []operator.Command) (lines []planLine) {
	for _, g := range grants {
		lines = append(lines, planLine{Action: "allow-publisher", Provider: g.Peer, Publisher: g.Publisher, ServeOnly: g.Verb != operator.AllowPublisher})
	}
	return lines
}
