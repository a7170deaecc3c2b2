// Package proxy decides which proxy a reader's connections go through. A reader may use one to hide its address, so
// a setting that cannot be followed is an error, where net/http would connect directly.
package proxy

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"

	"golang.org/x/net/http/httpproxy"
)

// A Func is as the Proxy of an http.Transport.
type Func = func(*http.Request) (*url.URL, error)

// schemes are those of net/http. With both kinds of SOCKS it leaves names to the proxy.
var schemes = []string{"http", "https", "socks5", "socks5h"}

// FromEnvironment returns nil if no proxy is set. Otherwise every URL gets one, unless it is on loopback or in NO_PROXY:
// that of its own scheme, or ALL_PROXY, or that of the other scheme. With an error, the Func fails every request.
func FromEnvironment() (Func, error) {
	var plain, secure, all string
	for _, v := range []struct {
		name string
		to   *string
	}{{"HTTP_PROXY", &plain}, {"HTTPS_PROXY", &secure}, {"ALL_PROXY", &all}} {
		name, value, err := lookUp(v.name)
		if err = cmp.Or(err, check(name, value)); err != nil {
			return failing(err), err
		}
		*v.to = value
	}
	if plain+secure+all == "" {
		return nil, nil
	}
	_, exempt, err := lookUp("NO_PROXY")
	if err != nil {
		return failing(err), err
	}
	config := httpproxy.Config{HTTPProxy: cmp.Or(plain, all, secure), HTTPSProxy: cmp.Or(secure, all, plain), NoProxy: exempt}
	choose := config.ProxyFunc()
	return func(r *http.Request) (*url.URL, error) { return choose(r.URL) }, nil
}

func failing(err error) Func { return func(*http.Request) (*url.URL, error) { return nil, err } }

// lookUp returns a variable, or else its lower-case twin. Programs disagree on which of the two counts, so they must mean the same.
// An empty proxy counts as none, but an empty list of exemptions may be meant to replace the other.
func lookUp(name string) (_, value string, _ error) {
	twin := strings.ToLower(name)
	upper, hasUpper := os.LookupEnv(name)
	lower, hasLower := os.LookupEnv(twin)
	switch {
	case name == "NO_PROXY" && hasUpper && hasLower && !slices.Equal(exemptions(upper), exemptions(lower)),
		name != "NO_PROXY" && upper != "" && lower != "" && meaning(upper) != meaning(lower):
		return name, "", fmt.Errorf("%s and %s differ: unset one, or give both the same value", name, twin)
	case upper == "":
		return twin, lower, nil
	}
	return name, upper, nil
}

// exemptions returns the items of a NO_PROXY in order, without those that go without saying.
func exemptions(list string) (items []string) {
	for item := range strings.SplitSeq(strings.ToLower(list), ",") {
		if item = strings.TrimSpace(item); !slices.Contains([]string{"", "localhost", "127.0.0.1", "::1"}, item) {
			items = append(items, item)
		}
	}
	slices.Sort(items)
	return slices.Compact(items)
}

// meaning returns what net/http uses of a proxy's URL.
func meaning(value string) string {
	u, err := parse(value)
	if err != nil {
		return value
	}
	return (&url.URL{Scheme: strings.TrimSuffix(u.Scheme, "h"), User: u.User, Host: strings.ToLower(u.Host)}).String()
}

func parse(value string) (*url.URL, error) {
	if !strings.Contains(value, "://") {
		value = "http://" + value
	}
	return url.Parse(value)
}

// check keeps the value out of its error, since it may hold a password.
func check(name, value string) error {
	if value == "" {
		return nil
	}
	if name == "HTTP_PROXY" && os.Getenv("REQUEST_METHOD") != "" {
		return fmt.Errorf("%s is set under CGI, where it may come from a request's header", name)
	}
	if u, err := parse(value); err != nil || u.Hostname() == "" || !slices.Contains(schemes, u.Scheme) {
		return fmt.Errorf("the proxy in %s must look like SCHEME://[user:password@]host[:port], where SCHEME is one of %s", name, strings.Join(schemes, ", "))
	}
	return nil
}

// Apply returns a transport that is like t, and uses the environment's proxy wherever t would use none.
func Apply(t *http.Transport) (*http.Transport, error) {
	fromEnvironment, err := FromEnvironment()
	if fromEnvironment == nil {
		return t, nil
	}
	own, t := t.Proxy, t.Clone()
	t.Proxy = func(r *http.Request) (*url.URL, error) {
		if own != nil {
			if u, err := own(r); u != nil || err != nil {
				return u, err
			}
		}
		return fromEnvironment(r)
	}
	return t, err
}
