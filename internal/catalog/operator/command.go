// Package operator declares the commands by which an operator changes a cluster.
//
// The ledger applies those about providers, as steps. The catalog's leader carries out the rest. A new command takes three
// changes: its verb and its row in this file, a case where it is carried out (ledger or catalog), and its command line in cmd/hushdex.
// Takedowns are steps of their own kind, since they carry content.
package operator

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

// A Verb is what a Command does.
type Verb uint8

// The ledger applies these. Their numbers are in the log, so a new one goes last.
const (
	// SetStanding puts Peer on a list, or takes it off.
	SetStanding Verb = 1 + iota
	// AllowPublisher lets Publisher serve the advertisements of Peer, and sign them.
	AllowPublisher
	// RevokePublisher undoes AllowPublisher and AllowServing. What was applied stays.
	RevokePublisher
	// SetQuota sets the quota of Peer or, with no Peer, the default.
	SetQuota
	// Skip makes the chain of publisher Peer go past Ad, at which it must be waiting. With no Ad, it gives up the refetches that wait for Peer or, with no Peer, all.
	Skip
	// Reset fetches the entries of Peer again or, with Forget, rebuilds it.
	Reset
	// SetOnMissing sets OnMissing for Peer or, with no Peer, for all.
	SetOnMissing
	// Follow announces Ad at Addrs for publisher Peer, which the policy must admit.
	Follow
	// SetSuccession says in which order the publishers of Peer spoke.
	SetSuccession
	// Accept makes the chain of publisher Peer apply Ad, at which it must be waiting in doubt.
	Accept
	// AcceptRollback shows provider Peer as it is, although a restore has left its chains short of where they had been.
	AcceptRollback
	// Await says that the chain of publisher Peer was read before a restore, although the restored files lack it.
	Await
	// CancelRebuild discards the rebuild of Peer.
	CancelRebuild
	// SetSmallLimit sets SmallLimit, and judges every context by it.
	SetSmallLimit
	// Open says that a restored index is about to be opened, and lacks nothing.
	Open
	// AmendQuota is SetQuota for only the limits that are not 0.
	AmendQuota
	// AllowServing lets Publisher serve the advertisements of Peer, and takes away any permission to sign them.
	AllowServing
	// Configure gives the cluster's setting Name a Value or, with none, leaves it to the processes' flags.
	Configure
)

// The catalog's leader carries these out. Their numbers are never sent or stored.
const (
	// ReplaceMember gives the place of member Old to New.
	ReplaceMember Verb = 128 + iota
	// RemoveMember removes member Old.
	RemoveMember
	// AddMember adds member New.
	AddMember
	// Ended is the operator's word that the silent processes of the nodes in Names have ended.
	Ended
	// AllEnded is that word for every node.
	AllEnded
	// Trust is the operator's word that the members have lost nothing of the log.
	Trust
	// RaiseVersion ends an upgrade without the processes that are down.
	RaiseVersion
	// OpenIndex lets a closed index answer. With Accept it does so although a restore has undone commands.
	OpenIndex
	// NoteImport notes that Import has begun, or is done.
	NoteImport
	// NoteChange has the workers keep Note, which says when and where the keys or the policy have just been changed.
	NoteChange
	// AttachArchive makes changes wait for the members' archive again.
	AttachArchive
	// DetachArchive goes on without it.
	DetachArchive
	// ResumeIngestion ends the pause that follows a restore to an earlier point.
	ResumeIngestion
	// VerifyArchive reads the archive, for the request with ID Request.
	VerifyArchive
	// SnapshotArchive asks for a new copy of the nodes' entries or, unless Request is 0, how far that one is.
	SnapshotArchive
	// ForgetWorker ends the wait for worker Name, which is down.
	ForgetWorker
	// ForgetFront does the same for a front.
	ForgetFront
	// ForgetExporter does the same for an exporter.
	ForgetExporter
	// ForgetSpare does the same for a spare node.
	ForgetSpare
	// RotateKey adds an Oblivious HTTP key, which is offered to readers once the nodes have it.
	RotateKey
	// SizePin makes PinBits the new index.OHTTPKeys.PlannedBits.
	SizePin
	// RetireKeys drops every Oblivious HTTP key but the one offered.
	RetireKeys
	// AddGroups makes Count groups of spare nodes, and moves its share of the shards to each.
	AddGroups
	// CancelMoves leaves every shard with its present owner.
	CancelMoves
	// MendZones changes at most one node in each group, so that fewer share a zone. It is given until none does.
	MendZones
	// Balance moves shards until every group has the share that its capacity calls for.
	Balance
	// DrainGroup moves the shards of Group to the others. Its nodes then become spares.
	DrainGroup
	// ReplaceNode gives the place of node Name to a spare.
	ReplaceNode
	// AddReader gives reader Name the key with TokenHash, and any Floor and Cap.
	AddReader
	// SetReader changes the Floor or the Cap of reader Name.
	SetReader
	// RevokeReader ends the key of reader Name.
	RevokeReader
	// AllowKeyless serves the readers without a key, up to any Cap.
	AllowKeyless
	// RefuseKeyless turns them away.
	RefuseKeyless
	// DrainGroups is DrainGroup for all of Groups. It has fields of its own, so that an earlier release refuses it.
	DrainGroups
	// Preview asks what the command in Previewed would do. It changes nothing.
	Preview
)

// A Command is the operator's. Each Verb reads only the fields that it names.
type Command struct {
	Verb Verb

	// These are for the ledger's verbs.
	Peer      peer.ID
	Standing  Standing
	Publisher peer.ID
	Quota     Quota
	Ad        cid.Cid
	OnMissing OnMissing
	Addrs     []string
	// Forget makes a Reset read the chains of Peer and Others anew, and then drop all that they had. Accept lets it do so even if it may have misordered publishers.
	// Accept also lets a Skip drop advertisements that were never seen.
	Forget, Accept bool
	// Automatic marks a SetStanding, an AllowPublisher or an AllowServing that a tool has worked out. The ledger refuses it if it
	// differs from an earlier decision. Rules before the eighth cannot read it.
	Automatic  bool
	Others     []peer.ID
	Succession []peer.ID
	SmallLimit SmallLimit
	Value      string

	// These are for the leader's. History, if set, is the command of a step that lists this one in the history.
	History  []byte
	Old, New loop.Addr
	Name     string
	Names    []string
	Group    index.GroupID
	Groups   []index.GroupID
	Count    int
	// Previewed is the request of another command. It is nested, so that an earlier release cannot take it for an order.
	Previewed json.RawMessage
	// ShareZones lets AddGroups or ReplaceNode put two nodes of a group in one zone, if the spares leave no other way.
	ShareZones bool
	PinBits    uint8
	Import     Import
	Note       string
	Request    uint64
	TokenHash  index.TokenHash
	// Floor and Cap are nil unless the operator has given them.
	Floor, Cap *uint32
}

// An Import stops lookups while an empty index is filled from another indexer, until it is Done.
type Import struct {
	// Source names that indexer, and has no white space.
	Source string
	Done   bool
}

// A Repeat says what becomes of a command that is given again. Whatever it says, one whose reply is lost is asked after, and carried out once.
type Repeat uint8

const (
	// Once means that it might have a second effect, so it is given again only by the operator.
	Once Repeat = iota
	// Freely means that it has none, so it is given again for as long as the catalog has no leader.
	Freely
	// Unfinished is Freely for a command whose effect takes more than one record. The log has the
	// command first, which does not show that it is done, so the leader takes it up again when it is asked after.
	Unfinished
)

// A Survival says what a restore to before a command makes of it.
type Survival uint8

const (
	// Unsaved means that the restore undoes it without a word.
	Unsaved Survival = iota
	// Saved means that workers keep a note of it, and the operator's machine a file, so a restore that undoes it is noticed.
	Saved
	// SavedPolicy is Saved, and a restore to an earlier point keeps as much of it as takes something away.
	SavedPolicy
	// SavedKeys is Saved, and a restore to an earlier point keeps it, with the shard map.
	SavedKeys
)

// A row declares one Verb.
type row struct {
	// words begin its line in the history, and args gives the rest for one of the ledger's.
	// For one of the leader's, the rest is what the operator typed. Without words, it has no line of its own.
	words string
	args  func(*Command) string
	// read takes the rest of a line back into a command, for those that a later command asks about.
	read     func(c *Command, rest string)
	repeat   Repeat
	survival Survival
	// overwrites is the verb that changes the same setting, if there is another.
	overwrites Verb
	// request lists the JSON fields that carry it to the leader. The ledger's verbs have none.
	request func(*Command) []field
	// unstamped is for one that takes no ticket, since it may as well come late.
	unstamped bool
}

var table = map[Verb]row{
	SetStanding:     {words: "provider", args: standingArgs, survival: SavedPolicy},
	AllowPublisher:  {words: "provider allow-publisher", args: publisherArgs(""), survival: SavedPolicy},
	AllowServing:    {words: "provider allow-publisher", args: publisherArgs(" --serve-only"), survival: SavedPolicy, overwrites: AllowPublisher},
	RevokePublisher: {words: "provider revoke-publisher", args: publisherArgs(""), survival: SavedPolicy, overwrites: AllowPublisher},
	SetQuota:        {words: "provider quota", args: quotaArgs("--reset"), survival: SavedPolicy},
	AmendQuota:      {words: "provider quota", args: quotaArgs(""), survival: SavedPolicy, overwrites: SetQuota},
	SetOnMissing:    {words: "provider skip-missing", args: onMissingArgs, survival: SavedPolicy},
	Configure:       {words: "settings", args: settingArgs, survival: SavedPolicy},
	Reset:           {words: "provider reset", args: resetArgs, survival: Saved},
	CancelRebuild:   {words: "provider reset", args: peerArgs(" --cancel"), survival: Saved},
	Follow:          {words: "provider import", args: adArgs, survival: Saved},
	SetSuccession:   {words: "provider import", args: successionArgs, survival: Saved},
	SetSmallLimit:   {words: "catalog small-contexts", args: smallLimitArgs, survival: Saved},
	Skip:            {words: "provider skip", args: skipArgs, read: readAd},
	Accept:          {words: "provider accept", args: adArgs, read: readAd},
	AcceptRollback:  {words: "provider accept-rollback", args: peerArgs("")},
	Await:           {words: "catalog open", args: func(c *Command) string { return "--force without publisher " + peerArgs("")(c) }},
	Open:            {},

	ReplaceMember: {words: "catalog replace", repeat: Unfinished, read: func(c *Command, rest string) { readAddrs(rest, &c.Old, &c.New) },
		request: func(c *Command) []field {
			return []field{required("remove_member", &c.Old), required("add_member", &c.New)}
		}},
	RemoveMember: {words: "catalog remove", repeat: Unfinished, read: func(c *Command, rest string) { readAddrs(rest, &c.Old) },
		request: func(c *Command) []field { return []field{required("remove_member", &c.Old)} }},
	AddMember: {words: "catalog add", repeat: Unfinished,
		request: func(c *Command) []field { return []field{required("add_member", &c.New)} }},
	Ended: {words: "catalog ended", repeat: Unfinished,
		request: func(c *Command) []field { return []field{required("ended", &c.Names)} }},
	AllEnded:     {words: "catalog ended", repeat: Unfinished, request: flag("all_ended")},
	Trust:        {words: "catalog trust", repeat: Unfinished, request: flag("trust")},
	RaiseVersion: {words: "catalog raise-version", repeat: Freely, request: flag("raise_version")},
	OpenIndex: {words: "catalog open", repeat: Freely,
		request: func(c *Command) []field { return append(flag("open")(c), optional("accept_rollback", &c.Accept)) }},
	NoteImport: {repeat: Freely, request: func(c *Command) []field { return []field{required("Import", &c.Import)} }},
	NoteChange: {repeat: Freely, unstamped: true,
		request: func(c *Command) []field { return []field{required("note_order", &c.Note)} }},
	AttachArchive:   {words: "archive attach", repeat: Freely, survival: Saved, request: flag("attach_archive")},
	DetachArchive:   {words: "archive detach", repeat: Freely, survival: Saved, request: flag("detach_archive")},
	VerifyArchive:   {repeat: Freely, request: func(c *Command) []field { return []field{required("verify_archive", &c.Request)} }},
	SnapshotArchive: {repeat: Freely, request: func(c *Command) []field { return []field{number("snapshot_archive", &c.Request)} }},
	ResumeIngestion: {words: "ingest resume", repeat: Freely, request: flag("resume_ingestion")},
	ForgetWorker: {words: "ingest forget", read: readName,
		request: func(c *Command) []field { return []field{required("forget_worker", &c.Name)} }},
	ForgetFront: {words: "front forget", read: readName,
		request: func(c *Command) []field { return []field{required("forget_front", &c.Name)} }},
	ForgetExporter: {words: "export forget", read: readName,
		request: func(c *Command) []field { return []field{required("forget_exporter", &c.Name)} }},
	ForgetSpare: {words: "node forget", read: readName,
		request: func(c *Command) []field { return []field{required("forget_spare", &c.Name)} }},
	RotateKey:  {words: "key rotate", survival: SavedKeys, request: flag("rotate_key")},
	RetireKeys: {words: "key retire", survival: SavedKeys, request: flag("retire_keys")},
	SizePin: {words: "key size", survival: SavedKeys,
		request: func(c *Command) []field { return []field{number("pin_bits", &c.PinBits)} }},
	AddGroups: {words: "group add",
		request: func(c *Command) []field {
			return []field{required("add_groups", &c.Count), optional("share_zones", &c.ShareZones)}
		}},
	ReplaceNode: {words: "group replace",
		request: func(c *Command) []field {
			return []field{required("replace_node", &c.Name), optional("share_zones", &c.ShareZones)}
		}},
	DrainGroup: {words: "group drain",
		request: func(c *Command) []field { return []field{required("drain_group", &c.Group)} }},
	DrainGroups: {words: "group drain",
		request: func(c *Command) []field { return []field{required("drain_groups", &c.Groups)} }},
	Preview: {repeat: Freely, unstamped: true,
		request: func(c *Command) []field { return []field{required("preview", &c.Previewed)} }},
	CancelMoves: {words: "group cancel", request: flag("cancel_moves")},
	MendZones:   {words: "group mend", repeat: Freely, request: flag("mend_zones")},
	Balance:     {words: "group balance", request: flag("balance")},
	AddReader: {words: "reader add", repeat: Freely, survival: SavedKeys,
		request: func(c *Command) []field {
			return append(readerFields("add_reader", c), required("token_hash", &c.TokenHash))
		}},
	SetReader: {words: "reader set", repeat: Freely, survival: SavedKeys, overwrites: AddReader,
		request: func(c *Command) []field { return readerFields("set_reader", c) }},
	RevokeReader: {words: "reader revoke", survival: SavedKeys, overwrites: AddReader,
		request: func(c *Command) []field { return []field{required("revoke_reader", &c.Name)} }},
	AllowKeyless: {words: "reader keyless allow", repeat: Freely, survival: SavedKeys, overwrites: AddReader,
		request: func(c *Command) []field { return append(flag("allow_keyless")(c), optional("cap", &c.Cap)) }},
	RefuseKeyless: {words: "reader keyless refuse", repeat: Freely, survival: SavedKeys, overwrites: AddReader, request: flag("refuse_keyless")},
}

func readerFields(verb string, c *Command) []field {
	return []field{required(verb, &c.Name), optional("floor", &c.Floor), optional("cap", &c.Cap)}
}

// Verbs returns them all, in order.
func Verbs() []Verb { return slices.Sorted(maps.Keys(table)) }

// Words returns those with which the verb's line in the history begins, or "" if it has none of its own.
func (v Verb) Words() string { return table[v].words }

// Repeat returns the verb's.
func (v Verb) Repeat() Repeat { return table[v].repeat }

// Survival returns the verb's.
func (v Verb) Survival() Survival { return table[v].survival }

// Setting returns the same verb for all those that overwrite each other's effect.
func (v Verb) Setting() Verb { return cmp.Or(table[v].overwrites, v) }

// MovesData reports whether the verb changes which nodes hold which slots.
func (v Verb) MovesData() bool { return strings.HasPrefix(v.Words(), "group ") }

// PreviewOf returns the command that asks what c would do.
func PreviewOf(c Command) Command {
	return Command{Verb: Preview, Previewed: c.AppendRequest([]byte("{}"))}
}

// IsLeaders reports whether the catalog's leader carries the verb out, and not the ledger.
func (v Verb) IsLeaders() bool { return table[v].request != nil }

// StepKind tells the ledger's commands from other steps in the log.
const StepKind uint8 = 3

// StepKind returns that.
func (*Command) StepKind() uint8 { return StepKind }

// Code reads or writes one of the ledger's commands, as the log has it.
func (c *Command) Code(to *coding.Coder) {
	coding.Number(to, &c.Verb)
	coding.Text(to, &c.Peer)
	coding.Number(to, &c.Standing)
	coding.Text(to, &c.Publisher)
	c.Quota.Code(to)
	to.CID(&c.Ad)
	coding.Number(to, &c.OnMissing)
	coding.List(to, &c.Addrs, coding.Text)
	to.Flags(&c.Forget, &c.Automatic)
	to.Flag(&c.Accept)
	coding.List(to, &c.Others, coding.Text)
	coding.List(to, &c.Succession, coding.Text)
	c.SmallLimit.Code(to)
	if c.Verb == Configure {
		coding.Text(to, &c.Name)
		coding.Text(to, &c.Value)
	}
	if to.Is(coding.Sixth) && c.Verb == Skip && c.Peer == "" {
		to.Flag(new(true)) // which tells rules 6 that a worker may be missing
	}
}
