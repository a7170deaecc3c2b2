// Package records keeps a reader's copy of the index's sealed records, so that answers can name
// them. One exchange serves both to download the records and to follow them: the reader says what
// it holds, and gets what has changed in that, and the next page. So a copy is always of exactly
// one version, however partial it is. docs/protocol.md describes the bytes.
package records

import (
	"errors"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// The exchange's place under a find URL. It is a POST.
const (
	Path        = "/hushdex/v1/records"
	ContentType = "application/vnd.hushdex.records"
)

const (
	version = 1
	// MaxRequestSize is more than the largest request takes.
	MaxRequestSize = 256
	// MaxResponseSize is more than the largest response takes.
	MaxResponseSize = maxChangesSize + pageSize + 1<<20
	// maxChangesSize is about 30,000 contexts, and more than one step changes. A reader that has missed more gets it in parts.
	maxChangesSize = 4 << 20
	// pageSize takes a server a few milliseconds to read.
	pageSize = 512 << 10
	// recordOverhead is what a record counts for besides its sealed bytes. It is no less than it takes on the wire.
	recordOverhead = 16
	// goneSize is more than each of a long list of records takes on the wire if they are gone.
	goneSize = 6
)

type request struct {
	held lookup.Held
	// from is the first generation of the page wanted, which may take up to room bytes.
	from index.Generation
	room uint64
}

func (q request) append(dst []byte) []byte {
	return codec.AppendUint(codec.AppendUint(q.held.Append(append(dst, version)), q.from), q.room)
}

var errVersion = errors.New("unknown version of the records protocol")

func parseRequest(b []byte) (request, error) {
	r := codec.NewReader(b)
	if r.Uint64() != version {
		return request{}, errVersion
	}
	q := request{lookup.ReadHeld(r), codec.Uint[index.Generation](r), r.Uint64()}
	if ranges := q.held.Ranges(); len(ranges) > 0 && q.from < ranges[len(ranges)-1].End {
		return request{}, errors.New("the page wanted does not follow the ranges held")
	}
	return q, r.Close()
}

type status uint8

const (
	updated status = iota
	// readerAhead means that the server has not come as far as the reader's mark.
	readerAhead
	// unknownMark means that the server cannot tell what has changed since the reader's mark.
	unknownMark
)

// An update brings what a reader holds to a newer mark, and extends it.
type update struct {
	status status
	mark   lookup.Mark
	// The reader now has the providers up to lastProvider, and the page's generations before end.
	lastProvider index.ProviderNumber
	end          index.Generation
	// complete is set if no record lies past those.
	complete bool
	// Both lists are in rising order. A record with no sealed bytes is gone.
	providers []index.Provider
	contexts  []index.Context
}

// held returns what a copy that has room for the update holds after it.
func (u *update) held() lookup.Held {
	return lookup.Held{Mark: u.mark, Providers: u.lastProvider, Contexts: [lookup.MaxRanges]lookup.Generations{{End: u.end}}}
}

// covers reports whether the update reaches as far as a copy did before it.
func (u *update) covers(before *lookup.Held) bool {
	return u.end >= before.Contexts[0].End && u.lastProvider >= before.Providers
}

func (u *update) append(dst []byte) []byte {
	dst = append(dst, version, byte(u.status))
	if u.status != updated {
		return dst
	}
	size := 0
	for i := range u.contexts {
		size += recordOverhead + len(u.contexts[i].Sealed)
	}
	dst = slices.Grow(dst, size)
	dst = codec.AppendBool(codec.AppendUint(codec.AppendUint(u.mark.Append(dst), u.lastProvider), u.end), u.complete)
	dst = codec.AppendList(dst, u.providers, func(p index.Provider, dst []byte) []byte {
		return codec.AppendBytes(codec.AppendUint(dst, p.Number), p.Sealed)
	})
	previous := index.Generation(0)
	return codec.AppendList(dst, u.contexts, func(c index.Context, dst []byte) []byte {
		dst, previous = codec.AppendUint(dst, c.Generation-previous), c.Generation
		return codec.AppendBytes(codec.AppendUint(dst, c.Provider), c.Sealed)
	})
}

// parseUpdate returns an update that aliases b.
func parseUpdate(b []byte) (u update, err error) {
	r := codec.NewReader(b)
	if r.Uint64() != version {
		return u, errVersion
	}
	u.status = codec.Uint[status](r)
	if u.status != updated {
		return u, r.Close()
	}
	u.mark, u.lastProvider = lookup.ReadMark(r), codec.Uint[index.ProviderNumber](r)
	u.end, u.complete = codec.Uint[index.Generation](r), r.Bool()
	var provider index.ProviderNumber
	u.providers = codec.List(r, func(r *codec.Reader) index.Provider {
		p := index.Provider{Number: codec.Uint[index.ProviderNumber](r), Sealed: r.Bytes()}
		if p.Number <= provider || p.Number > u.lastProvider {
			r.Fail()
		}
		provider = p.Number
		return p
	})
	var generation index.Generation
	u.contexts = codec.List(r, func(r *codec.Reader) index.Context {
		c := index.Context{Generation: generation + codec.Uint[index.Generation](r), Provider: codec.Uint[index.ProviderNumber](r), Sealed: r.Bytes()}
		if c.Generation <= generation || c.Generation >= u.end {
			r.Fail()
		}
		generation = c.Generation
		return c
	})
	if u.mark == (lookup.Mark{}) {
		r.Fail()
	}
	return u, r.Close()
}
