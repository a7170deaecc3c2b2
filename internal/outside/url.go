package outside

import (
	"fmt"
	"net/url"

	"github.com/hushdex/hushdex/internal/platform/redact"
)

// HTTPURL parses an http or https URL that names a host.
func HTTPURL(text string) (*url.URL, error) {
	u, err := url.Parse(text)
	if err != nil || u.Hostname() == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, fmt.Errorf("%q is not an http or https URL", redact.Malformed(text))
	}
	return u, nil
}
