package load

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/url"
	"os"

	"github.com/valyala/fasthttp"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/socket"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/seal"
)

// FetchLayout returns the layout that a find URL serves.
func FetchLayout(ctx context.Context, find string) (layout lookup.Layout, err error) {
	body, err := fetch(ctx, http.MethodGet, find+lookup.LayoutPath, nil)
	if err != nil {
		return layout, err
	}
	return layout, json.Unmarshal(body, &layout)
}

// AnswerSize returns how many bytes the answer to an exact lookup takes.
func AnswerSize(ctx context.Context, find string, hash seal.ContentHash) (int, error) {
	query := lookup.Query{Key: hash.Second().Key(), Bits: index.KeyBits}
	body, err := fetch(ctx, http.MethodPost, find+lookup.LookupPath, lookup.AppendRequest(nil, []lookup.Query{query}))
	return len(body), err
}

func fetch(ctx context.Context, method, url string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s %s: %s", method, url, response.Status)
	}
	return io.ReadAll(response.Body)
}

func parseURL(raw string) (*url.URL, error) {
	u, err := url.Parse(raw)
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, fmt.Errorf("%q is not an HTTP URL", raw)
	}
	return u, nil
}

func parseURLs(raw []string) (urls []*url.URL, err error) {
	urls = make([]*url.URL, len(raw))
	for i := range raw {
		urls[i], err = parseURL(raw[i])
		if err != nil {
			return nil, err
		}
	}
	return urls, nil
}

// A dialer opens connections for one version of HTTP.
type dialer struct {
	http2 bool
	from  net.Addr // or nil
}

func (d dialer) dial(ctx context.Context, u *url.URL) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	tcp, err := (&net.Dialer{LocalAddr: d.from}).DialContext(ctx, "tcp", fasthttp.AddMissingPort(u.Host, u.Scheme == "https"))
	if err != nil {
		return nil, err
	}
	conn := socket.New(tcp) // whose system calls do not make Go hand the processor to another thread
	if u.Scheme != "https" {
		return conn, nil
	}
	config := &tls.Config{ServerName: u.Hostname()}
	if d.http2 {
		config.NextProtos = []string{"h2"}
	}
	secure := tls.Client(conn, config)
	if err = secure.HandshakeContext(ctx); err == nil && d.http2 && secure.ConnectionState().NegotiatedProtocol != "h2" {
		err = fmt.Errorf("%s does not speak HTTP/2", u)
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return secure, nil
}

// isBroken reports whether an error is that of a connection, and not of what came over it.
func isBroken(err error) bool {
	_, inOperation := errors.AsType[*net.OpError](err)
	_, inCall := errors.AsType[*os.SyscallError](err)
	return inOperation || inCall || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

// requestHead returns the start of every POST to a path under a URL, for appendRequest.
func requestHead(u *url.URL, path, contentType string) []byte {
	return fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: %s\r\nContent-Type: %s\r\nContent-Length: ", cmp.Or(u.Path+path, "/"), u.Host, contentType)
}

// appendRequest appends a whole HTTP request.
func appendRequest(dst, head, body []byte) []byte {
	dst = fasthttp.AppendUint(append(dst, head...), len(body))
	return append(append(dst, "\r\n\r\n"...), body...)
}

// prefixBits returns the length of prefix that the protocol advises for an index of that many keys.
func prefixBits(keys uint64, candidates int) uint8 {
	return uint8(min(math.Round(math.Log2(max(float64(keys)/float64(candidates), 1))), client.DefaultMaxPrefixBits))
}
