// Package classes gives the same class to those of a provider's contexts that offer the same protocols and hosts. A default answer
// needs only a few contexts of each class.
package classes

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/multiformats/go-multicodec"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/seal"
)

func offerOf(d *rows.Description, protocols func(metadata []byte) []multicodec.Code) rows.Offer {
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
	return rows.Offer(binary.BigEndian.Uint64(sum[:]))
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

// join counts a context in the class of an offer. It returns index.Unclassed if that would be a new class beyond limit.
func join(cs *rows.Classes, o rows.Offer, limit uint64) index.Class {
	i := slices.IndexFunc(*cs, func(cl rows.Class) bool { return cl.Contexts > 0 && cl.Offer == o })
	if i < 0 && liveClasses(*cs) >= limit {
		return index.Unclassed
	}
	if i < 0 {
		i = slices.IndexFunc(*cs, func(cl rows.Class) bool { return cl.Contexts == 0 })
	}
	if i < 0 {
		i, *cs = len(*cs), append(*cs, rows.Class{})
	}
	(*cs)[i] = rows.Class{Offer: o, Contexts: (*cs)[i].Contexts + 1}
	return index.Class(i + 1)
}

func leave(cs rows.Classes, n index.Class) {
	if n != index.Unclassed {
		cs[n-1].Contexts--
	}
}

// Classify puts a live context in the class of what it now offers, and reports whether the provider has room for that.
// No class hides a host or an offered protocol. But hosts may differ from one context to the next, and opaque metadata reads
// as endless different codes. Such contexts leave a quarter of the classes to others, for as long as they fit in
// RuleSet.UnclassedBytes. Without a class they are in every answer. Past that, a provider of opaque metadata has unknown codes share a class.
func Classify(x *rows.Tx, p *rows.Provider, c *rows.Context) bool {
	r, opaque := x.Rules(), isOpaque(&c.Description)
	p.Opaque = p.Opaque || opaque
	if Keeps(x, p, c) {
		return true
	}
	Release(p, c)
	if opaque { // its other codes count too, while there is plenty of room
		c.Class = join(&p.Classes, offerOf(&c.Description, shownProtocols), r.Classes/2)
		if c.Class != index.Unclassed {
			return true
		}
	}
	limit, size := r.Classes, uint64(coding.Size(&c.Description))+recordOverhead
	varies := len(c.Extension.Providers) > 0 || p.Opaque && mayBeNoise(offeredProtocols(c.Metadata))
	noisy := noisy(x, p, c)
	spare := (varies || noisy) && p.UnclassedBytes+size <= r.UnclassedBytes
	if noisy && len(c.Extension.Providers) == 0 {
		limit /= 2
	} else if spare {
		limit = limit * 3 / 4
	}
	c.Class = join(&p.Classes, offerOf(&c.Description, offeredProtocols), limit)
	if c.Class == index.Unclassed && spare {
		c.UnclassedBytes, p.UnclassedBytes = size, p.UnclassedBytes+size
	}
	if c.Class == index.Unclassed && !spare && noisy {
		c.Class = join(&p.Classes, offerOf(&c.Description, knownTransports), r.Classes)
	}
	return c.Class != index.Unclassed || spare
}

// noisy reports whether a context's protocols may be noise, and so must leave half of the classes to others.
func noisy(x *rows.Tx, p *rows.Provider, c *rows.Context) bool {
	return p.Opaque && !onlyTransports(c.Metadata)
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

// inOwnClass reports whether a context is in the class of exactly what it offers.
func inOwnClass(p *rows.Provider, c *rows.Context) bool {
	return c.Class != index.Unclassed && p.Classes[c.Class-1].Offer == offerOf(&c.Description, shownProtocols)
}

// isOpaque reports whether any metadata of a context cannot be read to its end.
func isOpaque(d *rows.Description) bool {
	_, whole := seal.Protocols(d.Metadata)
	return !whole || slices.ContainsFunc(d.Extension.Providers, func(e seal.Extended) bool {
		_, whole := seal.Protocols(e.Metadata)
		return !whole
	})
}

// Release frees the room that classify gave a context.
func Release(p *rows.Provider, c *rows.Context) {
	leave(p.Classes, c.Class)
	p.UnclassedBytes -= c.UnclassedBytes
	c.Class, c.UnclassedBytes = index.Unclassed, 0
}

// Keeps reports whether a context is in its own class, and may stay there. Earlier rules let noise fill all classes.
func Keeps(x *rows.Tx, p *rows.Provider, c *rows.Context) bool {
	return inOwnClass(p, c) && (p.Classes[c.Class-1].Contexts > 1 || liveClasses(p.Classes) <= x.Rules().Classes/2 || len(c.Extension.Providers) > 0 || !noisy(x, p, c))
}

func liveClasses(cs rows.Classes) (n uint64) {
	for _, cl := range cs {
		n += min(cl.Contexts, 1)
	}
	return n
}
