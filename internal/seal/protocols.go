package seal

import (
	"encoding/binary"

	"github.com/multiformats/go-multicodec"

	"github.com/hushdex/hushdex/internal/platform/codec"
)

// Protocols returns the transfer protocols in IPNI metadata as far as it can be read, and whether
// that is to its end. The catalog classes contexts by the result, so changing it changes its rules.
func Protocols(metadata []byte) (codes []multicodec.Code, whole bool) {
	return protocols(metadata, true)
}

// FramedProtocols is Protocols as the catalog's rules have it up to version 3, where a length follows each HTTP protocol.
func FramedProtocols(metadata []byte) (codes []multicodec.Code, whole bool) {
	return protocols(metadata, false)
}

func protocols(metadata []byte, bareHTTP bool) (codes []multicodec.Code, whole bool) {
	// go-libipni's decoder allocates whatever length the metadata claims, and a provider chooses that.
	r := codec.NewReader(metadata)
	for r.Len() > 0 {
		code := codec.Uint[multicodec.Code](r)
		if r.Err() != nil {
			break
		}
		codes = append(codes, code)
		switch code {
		case multicodec.TransportBitswap:
		case multicodec.TransportGraphsyncFilecoinv1:
			skipCBOR(r)
		case multicodec.TransportIpfsGatewayHttp, multicodec.TransportFilecoinPieceHttp:
			// The IPNI specification gives them no payload, and go-libipni writes a length. No length is as large as a transport's code.
			next, _ := binary.Uvarint(metadata[len(metadata)-r.Len():])
			if bare := r.Len() == 0 || next >= uint64(multicodec.TransportBitswap); !bare || !bareHTTP {
				r.Bytes()
			}
		default:
			r.Bytes()
		}
	}
	return codes, r.Err() == nil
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
