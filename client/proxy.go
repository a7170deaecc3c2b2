package client

import (
	"net/http"

	"github.com/hushdex/hushdex/internal/platform/proxy"
)

// useProxy makes the transport, and so the streams too, follow the environment's proxy.
func (c *Client) useProxy() error {
	given, standard := c.options.Transport.(*http.Transport)
	if !standard {
		return nil
	}
	proxied, err := proxy.Apply(given)
	if proxied != given {
		c.options.Transport, c.ownPool = proxied, proxied
	}
	return err
}
