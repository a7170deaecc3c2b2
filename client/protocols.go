package client

import (
	"encoding/binary"
	"strconv"

	"github.com/multiformats/go-multicodec"

	"github.com/hushdex/hushdex/internal/platform/codec"
)

// Protocols returns the multicodec names of the transfer protocols in r.Metadata,
// such as "transport-bitswap", as far as the metadata can be read. A code
// that has no name is given in hex, such as "0x300000".
func (r Record) Protocols() []string {
	// go-libipni's decoder allocates whatever length the metadata claims, and a provider chooses that.
	names := []string{}
	for metadata := codec.NewReader(r.Metadata); metadata.Len() > 0; {
		code := codec.Uint[multicodec.Code](metadata)
		if metadata.Err() != nil {
			break
		}
		name := code.String()
		if name[0] == 'C' { // "Code(n)": real names are in lower case
			name = "0x" + strconv.FormatUint(uint64(code), 16)
		}
		names = append(names, name)
		switch code {
		case multicodec.TransportBitswap:
		case multicodec.TransportGraphsyncFilecoinv1:
			skipCBOR(metadata)
		default:
			metadata.Bytes()
		}
	}
	return names
}

// skipCBOR reads past one DAG-CBOR item.
func skipCBOR(r *codec.Reader) {
	for items := 1; items > 0; items-- {
		head := r.Fixed(1)
		if head == nil {
			return
		}
		major, argument := head[0]>>5, uint64(head[0]&31)
		if argument >= 24 {
			var wide [8]byte
			size := 1 << min(argument-24, 3)
			copy(wide[8-size:], r.Fixed(size))
			argument = binary.BigEndian.Uint64(wide[:])
		}
		size := int(min(argument, uint64(r.Len()+1)))
		switch major {
		case 2, 3: // bytes, text
			r.Fixed(size)
		case 4: // list
			items += size
		case 5: // map
			items += 2 * size
		case 6: // tag
			items++
		}
	}
}
