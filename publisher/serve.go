package publisher

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"iter"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/ipni/go-libipni/dagsync/ipnisync"
	"github.com/ipni/go-libipni/dagsync/ipnisync/head"
	"github.com/ipni/go-libipni/maurl"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"
	"golang.org/x/time/rate"

	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/outside"
	"github.com/hushdex/hushdex/ipnibatch"
)

// cachedForGood is for a block, whose CID names its bytes.
const cachedForGood = "public, max-age=29030400, immutable"

// Handler serves the chain as it is on disk.
// With each head it vouches for the address that the index which asks was given under base.
func (c *chain) Handler(base url.URL) http.Handler {
	mux := http.NewServeMux()
	// Anyone can ask for a damaged block, at any rate.
	sometimes := rate.Sometimes{Interval: announceInterval}
	report := func(err error) {
		sometimes.Do(func() { c.log.Error("the chain cannot be served", "error", err) })
	}
	handle := func(method, name string, handler http.HandlerFunc) {
		mux.Handle(method+" "+ipnisync.IPNIPath+name, handler)
		mux.Handle(method+" /{index}"+ipnisync.IPNIPath+name, handler)
	}
	serveHead := func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-cache")
		known, unread := c.readAudience()
		switch signed, vouch, err := c.signedHead(base, r.PathValue("index"), known); {
		case err != nil || unread != nil:
			report(errors.Join(err, unread))
			http.Error(w, "the head cannot be read", http.StatusInternalServerError)
		case !known.serves(r.PathValue("index")), c.isForAnother(r, known):
			http.Error(w, "this folder has no chain for the index that was given this address", http.StatusNotFound)
		case signed == nil:
			w.WriteHeader(http.StatusNoContent)
		default:
			w.Header().Set(fetch.VouchHeader, vouch)
			w.Write(signed)
		}
	}
	handle(http.MethodGet, "/head", serveHead)
	handle(http.MethodPost, "/head", serveHead) // which passes any cache
	handle(http.MethodGet, "/{cid}", func(w http.ResponseWriter, r *http.Request) {
		link, err := cid.Decode(r.PathValue("cid"))
		if err != nil {
			http.Error(w, "not a CID", http.StatusBadRequest)
			return
		}
		w.Header().Set("Cache-Control", "no-store")
		data, err := c.blockOrInlined(link)
		if errors.Is(err, fs.ErrNotExist) {
			http.NotFound(w, r)
			return
		} else if err != nil {
			report(err)
		} else {
			w.Header().Set("Cache-Control", cachedForGood)
		}
		// A damaged file is served as it is. The index then sees that it is wrong, and lets a replacement pass it.
		if data == nil {
			http.Error(w, "the block cannot be read", http.StatusInternalServerError)
			return
		}
		w.Header().Set("Content-Type", "application/octet-stream")
		w.Header().Set("X-Content-Type-Options", "nosniff") // whoever asks chooses the bytes of an inlined block
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
	})
	return ipnibatch.WrapSource(mux, batchSource{c})
}

// blockOrInlined is get, but also takes a CID that holds its own data.
func (c *chain) blockOrInlined(link cid.Cid) ([]byte, error) {
	if hash, err := multihash.Decode(link.Hash()); err == nil && hash.Code == multihash.IDENTITY {
		return append([]byte{}, hash.Digest...), nil
	}
	return c.get(link)
}

// A batchSource gives a chain's blocks to package ipnibatch. It leaves out what it cannot read, which an index then asks for by itself.
type batchSource struct{ *chain }

func (s batchSource) Advertisements(_ context.Context, newest cid.Cid) iter.Seq2[cid.Cid, []byte] {
	return func(yield func(cid.Cid, []byte) bool) {
		for id := newest; id.Defined(); {
			ad, err := s.advertisement(id)
			if err != nil || !yield(id, ad.Block) {
				return
			}
			id = ad.Previous
		}
	}
}

func (s batchSource) Entries(_ context.Context, id cid.Cid) []byte {
	data, _ := s.get(id)
	return data
}

// isForAnother reports whether a request for the head comes from an index that this chain is not known to be for. An announce may
// have reached another index than it was sent to, and another folder with the same key may have given out the bare URL.
// Folders of earlier releases need not list every index that reads them, so one that follows this chain already is served too.
func (c *chain) isForAnother(r *http.Request, known audience) bool {
	name, path := r.Header.Get(fetch.IndexHeader), r.PathValue("index")
	if name == "" || known.includes(name) || path != "" && len(known.askingUnder(path)) == 0 {
		return false
	}
	followed, err := outside.Link(r.Header.Get(fetch.FollowedHeader))
	return err != nil || !c.Has(followed)
}

// addrUnder returns the address of a path, which may be empty, below the publisher's URL.
func addrUnder(base url.URL, path string) (multiaddr.Multiaddr, error) {
	if path != "" {
		base.Path = strings.TrimSuffix(base.Path, "/") + "/" + path
	}
	return maurl.FromURL(&base)
}

// signedHead returns nil for an empty chain.
func (c *chain) signedHead(base url.URL, path string, known audience) (encoded []byte, vouch string, err error) {
	id, err := c.Head()
	if err != nil || !id.Defined() {
		return nil, "", err
	}
	signed, err := head.NewSignedHead(id, "", c.key)
	if err != nil {
		return nil, "", err
	}
	addr, err := addrUnder(base, path)
	if err != nil {
		return nil, "", err
	}
	var words []string
	for _, index := range known.askingUnder(path) {
		word, err := fetch.Vouch(c.key, index, id, addr)
		if err != nil {
			return nil, "", err
		}
		words = append(words, word)
	}
	encoded, err = signed.Encode()
	return encoded, strings.Join(words, " "), err
}
