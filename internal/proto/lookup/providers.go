package lookup

import "github.com/hushdex/hushdex/internal/platform/codec"

// Protocol6 is Protocol4 for a reader that holds the providers' records alone. It does not say as of which mark, since that
// would tell readers apart, but only whether its copy is seconds or minutes old. Each reply says for which marks it is right.
//
//	request            = 0x06 | uint(published) | claim (1 byte) | list(query)
//	an OK reply's body = span | bool(providers are named) | bytes(a renewal) | a flat bucket
const Protocol6 Protocol = 6

// A Claim is all that a request of protocol 6 says of its sender's copy.
type Claim uint8

const (
	// WantsRenewal asks for the providers' recent changes, with the reply to the first query.
	WantsRenewal Claim = 1 << iota
	// MinutesOld says that the copy may be minutes old, and not only seconds.
	MinutesOld
	claimsEnd
)

// MaxRenewalSize is about five answers. If more has changed, a reader is better off with its old copy, or a new one.
const MaxRenewalSize = 32 << 10

// A Preamble comes before the bucket in a reply of protocol 6.
type Preamble struct {
	// Span has the marks at which a copy can complete the bucket, and can take the renewal.
	Span Span
	// Named is set if the bucket may name providers. Otherwise readers ignore the rest.
	Named bool
	// Renewal is empty, or an update of the records with every provider that has changed within the span.
	Renewal []byte
}

// Append encodes p.
func (p Preamble) Append(dst []byte) []byte {
	return codec.AppendBytes(codec.AppendBool(p.Span.append(dst), p.Named), p.Renewal)
}

// CutPreamble splits the body of a reply of protocol 6. Both parts alias it.
func CutPreamble(body []byte) (p Preamble, _ Bucket, _ error) {
	r := codec.NewReader(body)
	p.Span, p.Named, p.Renewal = readSpan(r), r.Bool(), r.Bytes()
	bucket := Bucket(r.Rest())
	if !bucket.IsFlat() || len(p.Renewal) > MaxRenewalSize {
		r.Fail()
	}
	return p, bucket, r.Err()
}

// AppendWith is Append for a reply of protocol 6 that is OK, given its encoded preamble.
func (r Reply) AppendWith(frame, preamble []byte) []byte {
	frame = codec.AppendCount(append(codec.AppendCount(frame, r.ID), byte(r.Status)), len(preamble)+len(r.Bucket))
	return append(append(frame, preamble...), r.Bucket...)
}
