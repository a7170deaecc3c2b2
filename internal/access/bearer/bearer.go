// Package bearer sends a reader's token. It has nothing of the servers, so the client can import it.
package bearer

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ohttp"
)

// TokenVariable is where commands take a reader's token from. A flag would show it in the list of processes.
const TokenVariable = "HUSHDEX_TOKEN"

// TokenFromEnvironment returns it, or "".
func TokenFromEnvironment() string { return os.Getenv(TokenVariable) }

var tokenForm = regexp.MustCompile(`^` + index.TokenPrefix + `[A-Z2-7]{52}$`)

// Authorization returns the value of the header that carries a token, or "" for none. It refuses
// a token that would cross a network in the clear to one of some URLs. Its errors never quote the token.
func Authorization(token string, urls ...string) (string, error) {
	if token = strings.TrimSpace(token); token == "" {
		return "", nil
	}
	if !tokenForm.MatchString(token) {
		return "", errors.New("the reader's token must be the last line that `hushdex reader add` printed, which starts with " + index.TokenPrefix)
	}
	for _, url := range urls {
		if ohttp.CheckHop(url) != nil {
			return "", fmt.Errorf("anyone on the way to %s could read the reader's token: use https", url)
		}
	}
	return "Bearer " + token, nil
}

// Authorize returns a transport that adds an Authorization header, if there is one, to every request. Its user must follow no redirect.
func Authorize(next http.RoundTripper, authorization string) http.RoundTripper {
	if authorization == "" {
		return next
	}
	return authorizing{next, authorization}
}

type authorizing struct {
	next          http.RoundTripper
	authorization string
}

func (a authorizing) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set("Authorization", a.authorization)
	return a.next.RoundTrip(r)
}
