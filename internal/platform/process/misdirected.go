package process

import (
	"net/http"
	"slices"
	"strings"
)

// lookupPaths has a part of every path on which some reader asks for content.
var lookupPaths = []string{"/multihash", "/cid/", "/metadata/", "/routing/v1/", "/hushdex/v1/", "/ohttp-gateway"}

// RefuseLookups wraps the handler of a URL that is not a find URL, which what describes.
// Readers take a 404 for "nobody has it", so one who was given this URL by mistake must not get one.
func RefuseLookups(what string, h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !slices.ContainsFunc(lookupPaths, func(part string) bool { return strings.Contains(r.URL.Path, part) }) {
			h.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Access-Control-Allow-Origin", "*")
		http.Error(w, "This is "+what+", and answers no lookups. Use the index's find URL.", http.StatusMisdirectedRequest)
	})
}
