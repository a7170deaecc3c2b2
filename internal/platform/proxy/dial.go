package proxy

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"

	socks "golang.org/x/net/proxy"
)

// maxResponse bounds a proxy's response to CONNECT.
const maxResponse = 16 << 10

var ports = map[string]string{"http": "80", "https": "443", "socks5": "1080", "socks5h": "1080"}

// A DialFunc is as the DialContext of an http.Transport.
type DialFunc = func(ctx context.Context, network, addr string) (net.Conn, error)

// Dial connects to addr through a proxy, as an http.Transport with that dial and config would. The proxy looks up addr's name.
// The far end must not speak first.
func Dial(ctx context.Context, proxy *url.URL, dial DialFunc, config *tls.Config, addr string) (net.Conn, error) {
	conn, err := dial(ctx, "tcp", net.JoinHostPort(proxy.Hostname(), cmp.Or(proxy.Port(), ports[proxy.Scheme])))
	if err != nil {
		return nil, err
	}
	if proxy.Scheme == "https" {
		config = cmp.Or(config.Clone(), new(tls.Config))
		config.ServerName, config.NextProtos = proxy.Hostname(), nil
		conn = tls.Client(conn, config)
	}
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	if err = open(conn, proxy, addr); !stop() {
		err = ctx.Err()
	}
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("proxy %s: %w", proxy.Host, err)
	}
	return conn, nil
}

// open asks the proxy at the other end of conn to join it to addr.
func open(conn net.Conn, proxy *url.URL, addr string) error {
	if proxy.Scheme != "http" && proxy.Scheme != "https" {
		dialer, err := socks.FromURL(proxy, dialed{conn})
		if err == nil {
			_, err = dialer.Dial("tcp", addr)
		}
		return err
	}
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: addr}, Host: addr, Header: http.Header{"User-Agent": {""}}}
	if user := proxy.User; user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(conn); err != nil {
		return err
	}
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxResponse)), request) //nolint:bodyclose // its body is the tunnel
	if err == nil && response.StatusCode/100 != 2 {
		err = fmt.Errorf("it answered CONNECT with %d", response.StatusCode)
	}
	return err
}

// dialed gives package socks a connection that is already made.
type dialed struct{ conn net.Conn }

func (d dialed) Dial(_, _ string) (net.Conn, error) { return d.conn, nil }
