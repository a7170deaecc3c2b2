package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/multiformats/go-multicodec"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/seal"
)

// An offer is a hash of what a context adds to an answer, apart from its ID and the details
// of its metadata: its protocols, and its extended providers with theirs.
type offer uint64

func offerOf(d *description) offer {
	extended := make([]string, len(d.Extension.Providers))
	for i, e := range d.Extension.Providers {
		// Empty metadata stands for the context's.
		extended[i] = string(appendProtocols(codec.AppendBool(codec.AppendBytes(nil, e.ID), len(e.Metadata) == 0), e.Metadata))
	}
	slices.Sort(extended)
	message := codec.AppendBool(appendProtocols(nil, d.Metadata), d.Extension.Override)
	for _, e := range slices.Compact(extended) {
		message = append(message, e...)
	}
	sum := sha256.Sum256(message)
	return offer(binary.BigEndian.Uint64(sum[:]))
}

// transports are the protocols that count even in metadata that cannot be read to its end.
// Any other code there is taken for noise, or opaque metadata would use up a provider's classes.
var transports = []multicodec.Code{
	multicodec.Http, multicodec.TransportBitswap, multicodec.TransportGraphsyncFilecoinv1,
	multicodec.TransportIpfsGatewayHttp, multicodec.TransportFilecoinPieceHttp,
}

func appendProtocols(dst, metadata []byte) []byte {
	codes, whole := seal.Protocols(metadata)
	codes = slices.DeleteFunc(codes, func(code multicodec.Code) bool { return !whole && !slices.Contains(transports, code) })
	slices.Sort(codes)
	return codec.AppendUints(dst, slices.Compact(codes))
}

// classes holds class n of a provider at index n-1. One without contexts is free.
type classes []class

type class struct {
	Offer    offer
	Contexts uint64
}

func (cl *class) code(c *coder) {
	number(c, &cl.Offer)
	number(c, &cl.Contexts)
}

// join counts a context in the class of an offer. It returns index.Unclassed if that would be one class too many.
func (cs *classes) join(o offer, limit uint64) index.Class {
	i := slices.IndexFunc(*cs, func(cl class) bool { return cl.Contexts > 0 && cl.Offer == o })
	if i < 0 {
		i = slices.IndexFunc(*cs, func(cl class) bool { return cl.Contexts == 0 })
	}
	if i < 0 {
		if uint64(len(*cs)) >= limit {
			return index.Unclassed
		}
		i, *cs = len(*cs), append(*cs, class{})
	}
	(*cs)[i] = class{o, (*cs)[i].Contexts + 1}
	return index.Class(i + 1)
}

func (cs classes) leave(n index.Class) {
	if n != index.Unclassed {
		cs[n-1].Contexts--
	}
}

// classify puts a live context in the class of what it now offers, and reports whether the provider has room for that.
func (x *tx) classify(p *provider, c *contextRecord) bool {
	o := offerOf(&c.description)
	if c.Class == index.Unclassed || p.Classes[c.Class-1].Offer != o {
		p.Classes.leave(c.Class)
		c.Class = p.Classes.join(o, x.rules().Classes)
	}
	return c.Class != index.Unclassed
}
