package publish

import (
	"net/http"
	"path/filepath"

	"github.com/ipfs/go-cid"
	"github.com/ipni/go-libipni/dagsync/ipnisync"
	"github.com/ipni/go-libipni/dagsync/ipnisync/head"
)

// Handler serves the chain as it is on disk, and calls sent after each request for a block.
func (c *Chain) Handler(sent func(cid.Cid)) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+ipnisync.IPNIPath+"/head", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Cache-Control", "no-cache")
		switch signed, err := c.signedHead(); {
		case err != nil:
			http.Error(w, "the head cannot be read", http.StatusInternalServerError)
		case signed == nil:
			w.WriteHeader(http.StatusNoContent)
		default:
			w.Write(signed)
		}
	})
	mux.HandleFunc("GET "+ipnisync.IPNIPath+"/{cid}", func(w http.ResponseWriter, r *http.Request) {
		link, err := cid.Decode(r.PathValue("cid"))
		if err != nil {
			http.Error(w, "not a CID", http.StatusBadRequest)
			return
		}
		w.Header().Set("Content-Type", "application/octet-stream")
		http.ServeFile(w, r, filepath.Join(c.dir, link.String()))
		sent(link)
	})
	return mux
}

// signedHead returns nil for an empty chain.
func (c *Chain) signedHead() ([]byte, error) {
	id, err := c.Head()
	if err != nil || !id.Defined() {
		return nil, err
	}
	signed, err := head.NewSignedHead(id, "", c.key)
	if err != nil {
		return nil, err
	}
	return signed.Encode()
}
