package client

import "github.com/hushdex/hushdex/internal/access/bearer"

// useToken follows the choice of relays and URLs.
func (c *Client) useToken() (err error) {
	switch {
	case c.relays != nil:
	case c.options.AllowPlainHTTP:
		c.authorization, err = bearer.Authorization(c.options.Token)
	default:
		c.authorization, err = bearer.Authorization(c.options.Token, c.given...)
	}
	return err
}

// exposesToken reports whether the token would go to a URL in the clear, without the caller's leave.
func (c *Client) exposesToken(url string) bool {
	_, err := bearer.Authorization(c.options.Token, url)
	return err != nil && !c.options.AllowPlainHTTP
}
