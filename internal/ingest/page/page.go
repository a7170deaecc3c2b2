// Package page serves the public page of an ingest URL, and /stats.
//
// The page's scripts in static/ are built from js/ by `npm run bundle`. They are committed, so that `go build` needs no Node.
package page

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"encoding/json"
	"fmt"
	"html/template"
	"io/fs"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"time"

	"github.com/ipni/go-libipni/find/model"

	"github.com/hushdex/hushdex/internal/platform/redact"
	"github.com/hushdex/hushdex/internal/proto/control"
)

var (
	//go:embed static
	static embed.FS
	//go:embed page.html
	pageText     string
	pageTemplate = template.Must(template.New("").Parse(pageText))
)

// policy lets the page run only its own files, and makes the browser refuse any text that a script would use as markup.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; " +
	"require-trusted-types-for 'script'; trusted-types 'none'; connect-src 'self'"

// Lookups says where browsers send the page's lookups. It is given to the TypeScript client as its options.
type Lookups struct {
	Index []string `json:"index,omitempty"`
	// Expect is the index's name.
	Expect string `json:"expect,omitempty"`
	// Private is set, and nothing else, if the index turns away readers without a key. The page has none.
	Private bool `json:"private,omitempty"`
}

// plainHost matches what a content security policy can name. That has no syntax for an IPv6 address.
var plainHost = regexp.MustCompile(`^[A-Za-z0-9.-]+(:[0-9]+)?$`)

// origin returns a URL's source in a content security policy.
func origin(text string) (string, error) {
	u, err := url.Parse(text)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.User != nil || !plainHost.MatchString(u.Host) {
		return "", fmt.Errorf("%q must look like https://host[:port][/path], with a name or an IPv4 address as its host", redact.Malformed(text))
	}
	return u.Scheme + "://" + u.Host, nil
}

// origins returns the sources of all of l's URLs, each after a space.
func (l Lookups) origins() (string, error) {
	var all strings.Builder
	for _, text := range l.Index {
		source, err := origin(text)
		if err != nil {
			return "", err
		}
		all.WriteString(" " + source)
	}
	return all.String(), nil
}

// Check returns an error unless the page can use all of l's URLs.
func (l Lookups) Check() error {
	_, err := l.origins()
	return err
}

// Handler serves the page, and passes all other requests to next. If lookups has no URL, the page uses the cluster's own.
func Handler(lookups Lookups, status func(done func(control.Status, error)), next http.Handler) http.Handler {
	mux, cluster := http.NewServeMux(), &summaries{status: status}
	mux.Handle("/", next)
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) {
		s, _ := cluster.get(r.Context()) // Without one, the page says that it cannot make lookups.
		l := lookups
		if l.Expect = s.name; s.keysOnly {
			l = Lookups{Private: true}
		} else if len(l.Index) == 0 {
			l.Index = s.findURLs
		}
		servePage(w, l)
	})
	stats := func(w http.ResponseWriter, r *http.Request) {
		s, err := cluster.get(r.Context())
		serveStats(w, s, err)
	}
	mux.HandleFunc("GET /stats", stats)
	mux.HandleFunc("GET /ipni/stats", stats)
	files, _ := fs.ReadDir(static, "static")
	for _, file := range files {
		mux.Handle("GET /"+file.Name(), staticFile(file.Name()))
	}
	return mux
}

func servePage(w http.ResponseWriter, l Lookups) {
	origins, _ := l.origins() // They have all been checked.
	options, _ := json.Marshal(l)
	h := w.Header()
	h.Set("Content-Type", "text/html; charset=utf-8")
	h.Set("Content-Security-Policy", policy+origins)
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Referrer-Policy", "no-referrer")
	h.Set("Cache-Control", "no-cache")
	_ = pageTemplate.Execute(w, string(options)) // fails only if the client has gone
}

func staticFile(name string) http.HandlerFunc {
	data, _ := static.ReadFile("static/" + name)
	tag := fmt.Sprintf(`"%.12x"`, sha256.Sum256(data))
	return func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Access-Control-Allow-Origin", "*")
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Cache-Control", "no-cache")
		h.Set("ETag", tag)
		http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(data))
	}
}

// serveStats answers as storetheindex does. Its second figure is a cruder guess at the first, so both are the same here.
func serveStats(w http.ResponseWriter, s summary, err error) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	if err == nil && !s.counted {
		err = errUncounted
	}
	if err != nil {
		w.Header().Set("Retry-After", "1")
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Type", "application/json; charset=utf-8")
	_ = json.NewEncoder(w).Encode(model.Stats{EntriesEstimate: s.entries, EntriesCount: s.entries})
}
