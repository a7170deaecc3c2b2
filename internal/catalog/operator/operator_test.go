package operator

import (
	"reflect"
	"strings"
	"testing"

	"github.com/hushdex/hushdex/internal/index"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"
)

// requests are as release ab2859b0 sends and reads them. Only raise_version is later.
var requests = map[string]Command{
	`{"remove_member":"a:1","add_member":"b:2"}`: {Verb: ReplaceMember, Old: "a:1", New: "b:2"},
	`{"remove_member":"a:1"}`:                    {Verb: RemoveMember, Old: "a:1"},
	`{"add_member":"b:2"}`:                       {Verb: AddMember, New: "b:2"},
	`{"ended":["a","b"]}`:                        {Verb: Ended, Names: []string{"a", "b"}},
	`{"all_ended":true}`:                         {Verb: AllEnded},
	`{"History":"AQI=","trust":true}`:            {Verb: Trust, History: []byte{1, 2}},
	`{"raise_version":true}`:                     {Verb: RaiseVersion},
	`{"open":true}`:                              {Verb: OpenIndex},
	`{"open":true,"accept_rollback":true}`:       {Verb: OpenIndex, Accept: true},
	`{"Import":{"Source":"other","Done":false}}`: {Verb: NoteImport, Import: Import{Source: "other"}},
	`{"note_order":"at \u003cnoon\u003e"}`:       {Verb: NoteChange, Note: "at <noon>"},
	`{"attach_archive":true}`:                    {Verb: AttachArchive},
	`{"detach_archive":true}`:                    {Verb: DetachArchive},
	`{"resume_ingestion":true}`:                  {Verb: ResumeIngestion},
	`{"verify_archive":18446744073709551615}`:    {Verb: VerifyArchive, Request: 1<<64 - 1},
	`{"snapshot_archive":0}`:                     {Verb: SnapshotArchive},
	`{"forget_worker":"w"}`:                      {Verb: ForgetWorker, Name: "w"},
	`{"forget_exporter":"x"}`:                    {Verb: ForgetExporter, Name: "x"},
	`{"forget_spare":"s"}`:                       {Verb: ForgetSpare, Name: "s"},
	`{"forget_front":"f"}`:                       {Verb: ForgetFront, Name: "f"},
	`{"rotate_key":true}`:                        {Verb: RotateKey},
	`{"pin_bits":0}`:                             {Verb: SizePin},
	`{"retire_keys":true}`:                       {Verb: RetireKeys},
	`{"add_groups":2,"share_zones":true}`:        {Verb: AddGroups, Count: 2, ShareZones: true},
	`{"cancel_moves":true}`:                      {Verb: CancelMoves},
	`{"set_reader":"r","cap":0}`:                 {Verb: SetReader, Name: "r", Cap: new(uint32(0))},
	`{"revoke_reader":"r"}`:                      {Verb: RevokeReader, Name: "r"},
	`{"allow_keyless":true,"cap":9}`:             {Verb: AllowKeyless, Cap: new(uint32(9))},
	`{"refuse_keyless":true}`:                    {Verb: RefuseKeyless},
	`{"mend_zones":true}`:                        {Verb: MendZones},
	`{"balance":true}`:                           {Verb: Balance},
	`{"drain_group":3}`:                          {Verb: DrainGroup, Group: 3},
	`{"drain_groups":[3,4]}`:                     {Verb: DrainGroups, Groups: []index.GroupID{3, 4}},
	`{"preview":{"balance":true}}`:               PreviewOf(Command{Verb: Balance}),
	`{"replace_node":"n"}`:                       {Verb: ReplaceNode, Name: "n"},
	`{"replace_node":"n","share_zones":true}`:    {Verb: ReplaceNode, Name: "n", ShareZones: true},

	`{"add_reader":"r","floor":5,"token_hash":[1` + strings.Repeat(",0", 31) + `]}`: {Verb: AddReader, Name: "r", Floor: new(uint32(5)), TokenHash: [32]byte{1}},
}

func TestRequestsKeepTheirBytes(t *testing.T) {
	covered := map[Verb]bool{}
	for request, c := range requests {
		covered[c.Verb] = true
		if got := c.AppendRequest([]byte("{}")); string(got) != request {
			t.Errorf("%s is sent as %s", request, got)
		}
		stamped := c.AppendRequest([]byte(`{"Stamp":{"ID":1}}`))
		if got, err := FromRequest(stamped); err != nil || !reflect.DeepEqual(got, c) || string(stamped) != `{"Stamp":{"ID":1},`+request[1:] {
			t.Errorf("%s is read as %#v: %v", stamped, got, err)
		}
	}
	for _, verb := range Verbs() {
		if verb.IsLeaders() != covered[verb] || verb.IsLeaders() != (verb >= ReplaceMember) {
			t.Errorf("verb %d has no request here, or is declared among the wrong ones", verb)
		}
	}
}

func TestARequestThatSetsNothingIsNoCommand(t *testing.T) {
	for _, request := range []string{
		`{}`, `null`, `{"trust":false}`, `{"ended":[]}`, `{"ended":[ ]}`, `{"forget_front":""}`, `{"add_groups":0}`, `{"drain_group":0}`,
		`{"pin_bits":null}`, `{"share_zones":true}`, `{"of_a_later_release":true}`,
	} {
		if c, err := FromRequest([]byte(request)); err != nil || c.Verb != 0 {
			t.Errorf("%s is read as %#v: %v", request, c, err)
		}
	}
	for _, request := range []string{`[]`, `{"trust":1}`, `{"pin_bits":256}`, `{"trust":true,"History":"?"}`} {
		if c, err := FromRequest([]byte(request)); err == nil {
			t.Errorf("%s is read as %#v", request, c)
		}
	}
}

func TestTheHistorysLinesAreReadBack(t *testing.T) {
	id, ad := peer.ID("\x00\x01p"), cid.NewCidV1(cid.Raw, []byte("\x00\x01a"))
	for line, want := range map[string]Command{
		"catalog replace a:1 b:2":    {Verb: ReplaceMember, Old: "a:1", New: "b:2"},
		"catalog remove a:1":         {Verb: RemoveMember, Old: "a:1"},
		"front forget two words":     {Verb: ForgetFront, Name: "two words"},
		"ingest forget w":            {Verb: ForgetWorker, Name: "w"},
		"key rotate":                 {Verb: RotateKey},
		"key size 60e9":              {Verb: SizePin},
		"provider skip --all":        {Verb: Skip},
		"provider skip-missing 17Q3": {},
		"keys":                       {},
		"":                           {},
	} {
		if got := FromLine(line); !reflect.DeepEqual(got, want) {
			t.Errorf("%q is read as %#v", line, got)
		}
	}
	for _, c := range []Command{{Verb: Skip, Peer: id, Ad: ad}, {Verb: Skip, Peer: id}, {Verb: Accept, Peer: id, Ad: ad}} {
		if got := FromLine(c.String()); !reflect.DeepEqual(got, c) {
			t.Errorf("%q is read as %#v", &c, got)
		}
	}
}
