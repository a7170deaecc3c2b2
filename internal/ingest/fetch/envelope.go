package fetch

import "google.golang.org/protobuf/encoding/protowire"

// Package publisher adds these protobuf fields to a signature's envelope, which defines those up to 5.
const (
	// NonceField is random, so no publisher makes an advertisement that has it a second time.
	NonceField = 15
	// TargetField names the context that a temporary context's entries are to replace.
	TargetField = 14
)

// EnvelopeField returns one of those fields, or nil.
func (ad *Advertisement) EnvelopeField(field protowire.Number) []byte {
	for rest := ad.signed.Signature; len(rest) > 0; {
		number, kind, tagSize := protowire.ConsumeTag(rest)
		_, _, size := protowire.ConsumeField(rest)
		if size < 0 {
			break
		}
		if number == field && kind == protowire.BytesType {
			value, _ := protowire.ConsumeBytes(rest[tagSize:])
			return value
		}
		rest = rest[size:]
	}
	return nil
}
