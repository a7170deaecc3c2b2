// Package replication defines what nodes say to the catalog, and to each other for
// repair and the panel. Any message may be lost, late or repeated. None carries plaintext.
package replication

import (
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

const (
	// Lease is how long a grant lets a node answer, counted from when the node asked. It outlasts
	// an election plus the time between renewals. A node that dies holds up acknowledgements this long.
	Lease = 2500 * time.Millisecond
	// RenewPeriod is how often a node asks for a notice.
	RenewPeriod = 500 * time.Millisecond
	// ShortGrace is the grace of a lease whose Notice has ShortGrace set. It outlasts the time between renewals.
	ShortGrace = RenewPeriod * 3 / 2
)

// A ClusterID tells one catalog's log from any other. A new node has 0.
type ClusterID uint64

// Admits reports whether a holder of id may follow the given cluster.
func (id ClusterID) Admits(other ClusterID) bool { return id == 0 || id == other }

// An Incarnation names one unbroken series of reports, in which the position
// never falls. A node draws a new one when it starts and when it hands back a lease.
type Incarnation uint64

// An Epoch names one unbroken period of leadership. Unlike a Raft term it is random, so it
// is not used twice even by a catalog whose members have all been rolled back.
type Epoch uint64

// NewEpoch makes an epoch of a random number.
func NewEpoch(random uint64) Epoch { return Epoch(random&^1 | 2) }

// Legacy reports whether e is unknown, or from a release up to 202b94c. Those drew odd epochs, kept only
// the last 16, and made marks without one. Every position written since has an even epoch, which stays known.
func (e Epoch) Legacy() bool { return e == 0 || e&1 == 1 }

// A Mark is a position and the epoch that wrote the change there, or 0 if that is
// not known. Two logs that agree on a mark agree on everything before it.
type Mark struct {
	Position index.Position
	Epoch    Epoch
}

// Append encodes m.
func (m Mark) Append(dst []byte) []byte {
	return codec.AppendUint(codec.AppendUint(dst, m.Position), m.Epoch)
}

// ReadMark decodes a Mark.
func ReadMark(r *codec.Reader) Mark { return Mark{codec.Uint[index.Position](r), codec.Uint[Epoch](r)} }

// A Digest is a running hash of the outcomes of all steps up to some position, or 0 if that is not known.
type Digest uint64

// Differs reports whether two digests of one position are both known, and show different outcomes.
func (d Digest) Differs(other Digest) bool { return d != 0 && other != 0 && d != other }

// A Message is one of this package's message types.
type Message interface {
	// append encodes the message's kind and then its fields.
	append(dst []byte) []byte
}

const (
	kindReport = iota
	kindNotice
	kindRedirect
	kindReadIndexRequest
	kindReadIndexReply
	kindFetch
	kindFeed
	kindTrimmed
	kindRecordsRequest
	kindRecordsPage
	kindEntriesRequest
	kindEntriesPage
	kindDecline
	kindFrontReport
	kindFrontList
	kindReadyProbe
	kindGrantRequest
	kindGrant
	kindReach
	kindCutFeed
	kindRenewal
	kindPanelQuery
	kindPanelList
	kindArchiveMessage
	kindHoldingRequest
	kindHolding
	kindRemovalRequest
	kindRemovalReply
)

var decoders = [...]func(*codec.Reader) Message{
	kindReport:           readReport,
	kindNotice:           readNotice,
	kindRedirect:         readRedirect,
	kindReadIndexRequest: readReadIndexRequest,
	kindReadIndexReply:   readReadIndexReply,
	kindFetch:            readFetch,
	kindCutFeed:          readCutFeed,
	kindFeed:             readFeed,
	kindTrimmed:          readTrimmed,
	kindRecordsRequest:   readRecordsRequest,
	kindRecordsPage:      readRecordsPage,
	kindEntriesRequest:   readEntriesRequest,
	kindEntriesPage:      readEntriesPage,
	kindDecline:          readDecline,
	kindHoldingRequest:   readHoldingRequest,
	kindHolding:          readHolding,
	kindRemovalRequest:   readRemovalRequest,
	kindRemovalReply:     readRemovalReply,
	kindArchiveMessage:   readArchiveMessage,
	kindFrontReport:      readFrontReport,
	kindFrontList:        readFrontList,
	kindReadyProbe:       readReadyProbe,
	kindGrantRequest:     readGrantRequest,
	kindGrant:            readGrant,
	kindRenewal:          readRenewal,
	kindPanelQuery:       readPanelQuery,
	kindPanelList:        readPanelList,
	kindReach:            readReach,
}

// Encode returns the payload that carries m.
func Encode(m Message) []byte { return m.append(append(make([]byte, 0, 64), loop.FollowProtocol)) }

// Decode returns the message in a payload, which it aliases.
func Decode(payload []byte) (Message, error) {
	if len(payload) < 2 || payload[0] != loop.FollowProtocol || int(payload[1]) >= len(decoders) {
		return nil, codec.ErrMalformed
	}
	r := codec.NewReader(payload[2:])
	m := decoders[payload[1]](r)
	if err := r.Close(); err != nil {
		return nil, err
	}
	return m, nil
}

// Send encodes m and sends it.
func Send(network loop.Network, to loop.Addr, lane loop.Lane, m Message) {
	network.Send(to, lane, Encode(m))
}
