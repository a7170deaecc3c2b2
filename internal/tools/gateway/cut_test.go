package gateway

import (
	"io"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/platform/memnet"
)

// A slowCloser accepts one connection, whose first Close closes the channel, and then takes a second.
type slowCloser struct {
	net.Listener
	closing chan struct{}
}

func (l slowCloser) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return &slowlyClosed{Conn: conn, closing: l.closing}, err
}

type slowlyClosed struct {
	net.Conn
	closing chan struct{}
	begun   atomic.Bool
}

func (c *slowlyClosed) Close() error {
	if !c.begun.Swap(true) {
		close(c.closing)
		time.Sleep(time.Second)
	}
	return c.Conn.Close()
}

func TestAStalledReaderThatWakesAsItIsGivenUpGetsAnError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, found := memnet.New(t), many(20_000)
		find := func(_ multihash.Multihash, done func([]client.Record, error)) { done(slices.Clone(found), nil) }
		listener := slowCloser{network.Listen(), make(chan struct{})}
		url := startOn(t, Gateway{Providers: find, Contexts: find}, listener)
		response := must((&http.Client{Transport: network.Transport()}).Get(url + "/cid/" + content.String())) //nolint:bodyclose // it is, below
		defer response.Body.Close()
		<-listener.closing
		if n, err := io.Copy(io.Discard, response.Body); err == nil {
			t.Errorf("an answer that was cut after %d bytes looks whole", n)
		}
		time.Sleep(time.Second)
	})
}
