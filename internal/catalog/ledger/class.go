package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/multiformats/go-multicodec"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/seal"
)

// An offer is a hash of what a context adds to an answer, apart from its ID and the details
// of its metadata: its protocols, and its extended providers with theirs and their addresses.
type offer uint64

func offerOf(d *description, protocols func(metadata []byte) []multicodec.Code) offer {
	appendProtocols := func(dst, metadata []byte) []byte {
		codes := protocols(metadata)
		slices.Sort(codes)
		return codec.AppendUints(dst, slices.Compact(codes))
	}
	extended := make([]string, len(d.Extension.Providers))
	for i, e := range d.Extension.Providers {
		// Empty metadata stands for the context's.
		one := appendProtocols(codec.AppendBool(codec.AppendBytes(nil, e.ID), len(e.Metadata) == 0), e.Metadata)
		addrs := slices.Sorted(slices.Values(e.Addrs))
		extended[i] = string(codec.AppendTexts(one, slices.Compact(addrs)))
	}
	slices.Sort(extended)
	message := codec.AppendBool(appendProtocols(nil, d.Metadata), d.Extension.Override)
	for _, e := range slices.Compact(extended) {
		message = append(message, e...)
	}
	sum := sha256.Sum256(message)
	return offer(binary.BigEndian.Uint64(sum[:]))
}

// shownProtocols returns all that readers show of metadata. If that is opaque, some may be noise.
func shownProtocols(metadata []byte) []multicodec.Code {
	codes, _ := seal.Protocols(metadata)
	return codes
}

var transports = []multicodec.Code{
	multicodec.Http, multicodec.TransportBitswap, multicodec.TransportGraphsyncFilecoinv1,
	multicodec.TransportIpfsGatewayHttp, multicodec.TransportFilecoinPieceHttp,
}

func isPrivate(code multicodec.Code) bool {
	return multicodec.ReservedStart <= code && code <= multicodec.ReservedEnd
}

// offeredProtocols returns the codes that no class may hide. In metadata that can be read to its end, those are all.
// In opaque metadata they are the known transports, and the first code if it is in the range for transports or for private use.
func offeredProtocols(metadata []byte) (offered []multicodec.Code) {
	codes, whole := seal.Protocols(metadata)
	for i, code := range codes {
		if whole || slices.Contains(transports, code) || i == 0 && (isPrivate(code) || code>>8 == multicodec.TransportBitswap>>8) {
			offered = append(offered, code)
		}
	}
	return offered
}

// mayBeNoise reports whether opaque metadata could offer these protocols by chance.
func mayBeNoise(codes []multicodec.Code) bool {
	return slices.ContainsFunc(codes, func(code multicodec.Code) bool { return !slices.Contains(transports, code) && !isPrivate(code) })
}

// classes holds class n of a provider at index n-1. One without contexts is free.
type classes []class

type class struct {
	Offer    offer
	Contexts uint64
}

func (cl *class) Code(c *coding.Coder) {
	coding.Number(c, &cl.Offer)
	coding.Number(c, &cl.Contexts)
}

func (cs classes) live() (n uint64) {
	for _, cl := range cs {
		n += min(cl.Contexts, 1)
	}
	return n
}

// join counts a context in the class of an offer. It returns index.Unclassed if that would be a new class beyond limit.
func (cs *classes) join(o offer, limit uint64) index.Class {
	i := slices.IndexFunc(*cs, func(cl class) bool { return cl.Contexts > 0 && cl.Offer == o })
	if i < 0 && cs.live() >= limit {
		return index.Unclassed
	}
	if i < 0 {
		i = slices.IndexFunc(*cs, func(cl class) bool { return cl.Contexts == 0 })
	}
	if i < 0 {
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

// opaque reports whether any metadata of a context cannot be read to its end.
func (d *description) opaque() bool {
	_, whole := seal.Protocols(d.Metadata)
	return !whole || slices.ContainsFunc(d.Extension.Providers, func(e seal.Extended) bool {
		_, whole := seal.Protocols(e.Metadata)
		return !whole
	})
}

// classify puts a live context in the class of what it now offers, and reports whether the provider has room for that.
// No class hides a host or an offered protocol. But hosts may differ from one context to the next, and opaque metadata reads
// as endless different codes. Such contexts leave a quarter of the classes to others, for as long as they fit in
// RuleSet.UnclassedBytes. Without a class they are in every answer. Past that, a provider of opaque metadata has unknown codes share a class.
func (x *tx) classify(p *provider, c *contextRecord) bool {
	r, opaque := x.rules(), c.opaque()
	p.Opaque = p.Opaque || opaque
	if x.keepsClass(p, c) {
		return true
	}
	p.declass(c)
	if opaque { // its other codes count too, while there is plenty of room
		if c.Class = p.Classes.join(offerOf(&c.description, shownProtocols), r.Classes/2); c.Class != index.Unclassed {
			return true
		}
	}
	limit, size := r.Classes, uint64(len(coding.Encode(&c.description)))+recordOverhead
	varies := len(c.Extension.Providers) > 0 || p.Opaque && mayBeNoise(offeredProtocols(c.Metadata))
	noisy := x.noisy(p, c)
	spare := (varies || noisy) && p.UnclassedBytes+size <= r.UnclassedBytes
	if noisy && len(c.Extension.Providers) == 0 {
		limit /= 2
	} else if spare {
		limit = limit * 3 / 4
	}
	if c.Class = p.Classes.join(offerOf(&c.description, offeredProtocols), limit); c.Class == index.Unclassed && spare {
		c.UnclassedBytes, p.UnclassedBytes = size, p.UnclassedBytes+size
	}
	if c.Class == index.Unclassed && !spare && noisy {
		c.Class = p.Classes.join(offerOf(&c.description, knownTransports), r.Classes)
	}
	return c.Class != index.Unclassed || spare
}

// noisy reports whether a context's protocols may be noise, and so must leave half of the classes to others.
func (x *tx) noisy(p *provider, c *contextRecord) bool {
	return p.Opaque && !onlyTransports(c.Metadata)
}

// keepsClass reports whether a context is in its own class, and may stay there. Earlier rules let noise fill all classes.
func (x *tx) keepsClass(p *provider, c *contextRecord) bool {
	return p.inOwnClass(c) && (p.Classes[c.Class-1].Contexts > 1 || p.Classes.live() <= x.rules().Classes/2 || len(c.Extension.Providers) > 0 || !x.noisy(p, c))
}

func knownTransports(metadata []byte) []multicodec.Code {
	return slices.DeleteFunc(shownProtocols(metadata), func(code multicodec.Code) bool { return !slices.Contains(transports, code) })
}

// onlyTransports reports whether metadata is well formed, and has no unknown code.
func onlyTransports(metadata []byte) bool {
	codes, whole := seal.Protocols(metadata)
	return whole && len(codes) == len(knownTransports(metadata))
}

// recordOverhead is about what a context's ID, its seal and an entry add to its description in an answer.
const recordOverhead = 160

// declass frees the room that classify gave a context.
func (p *provider) declass(c *contextRecord) {
	p.Classes.leave(c.Class)
	p.UnclassedBytes -= c.UnclassedBytes
	c.Class, c.UnclassedBytes = index.Unclassed, 0
}

// inOwnClass reports whether a context is in the class of exactly what it offers.
func (p *provider) inOwnClass(c *contextRecord) bool {
	return c.Class != index.Unclassed && p.Classes[c.Class-1].Offer == offerOf(&c.description, shownProtocols)
}
