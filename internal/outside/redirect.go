package outside

import (
	"fmt"
	"net/http"
)

// maxRedirects is net/http's own limit.
const maxRedirects = 10

// StayOnServer is the CheckRedirect of a client for a URL that an operator has named, and that may therefore be private.
// The server may lead to another path, or from HTTP to HTTPS. It may not choose another server.
func StayOnServer(next *http.Request, via []*http.Request) error {
	from, to := via[len(via)-1].URL, next.URL
	same := to.Scheme == from.Scheme && to.Host == from.Host
	secured := to.Scheme == "https" && to.Hostname() == from.Hostname() && to.Port() == ""
	if len(via) >= maxRedirects {
		return fmt.Errorf("it redirects over %d times", maxRedirects)
	} else if !same && !secured {
		return fmt.Errorf("it redirects to another server, %.100q: if you trust that, give its URL", to.Host)
	}
	return nil
}
