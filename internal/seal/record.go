package seal

import (
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/platform/codec"
)

// A Context is the plaintext of a context's record.
type Context struct {
	ID       []byte
	Metadata []byte
	// Extended are the extended providers of this context alone.
	Extended []Extended
	// Override makes Extended replace the provider's own list instead of adding to it.
	Override bool
}

// A Provider is the plaintext of a provider's record.
type Provider struct {
	ID    peer.ID
	Addrs []string // multiaddrs, as advertised
	// Extended are the extended providers of all the provider's content.
	Extended []Extended
}

// An Extended is an extended provider: one more place to get a provider's content.
type Extended struct {
	ID peer.ID
	// Addrs may be empty. See AddrsUnder.
	Addrs []string
	// Metadata, if empty, is that of the context.
	Metadata []byte
}

// Skipped reports whether e has no effect in a list of the given provider. The IPNI specification says so of another peer without addresses.
func (e Extended) Skipped(provider peer.ID) bool { return e.ID != provider && len(e.Addrs) == 0 }

// AddrsUnder returns e's addresses in a list of the given provider. If e is that provider, it may leave them out, and has the provider's.
func (e Extended) AddrsUnder(provider peer.ID, addrs []string) []string {
	if e.ID == provider && len(e.Addrs) == 0 {
		return addrs
	}
	return e.Addrs
}

func (c Context) append(dst []byte) []byte {
	dst = codec.AppendBytes(codec.AppendBytes(dst, c.ID), c.Metadata)
	return codec.AppendBool(codec.AppendList(dst, c.Extended, Extended.append), c.Override)
}

func readContext(r *codec.Reader) Context {
	return Context{r.Bytes(), r.Bytes(), codec.List(r, readExtended), r.Bool()}
}

func (p Provider) append(dst []byte) []byte {
	return codec.AppendList(appendPeer(dst, p.ID, p.Addrs), p.Extended, Extended.append)
}

func readProvider(r *codec.Reader) Provider {
	return Provider{peer.ID(r.Text()), codec.List(r, (*codec.Reader).Text), codec.List(r, readExtended)}
}

func (e Extended) append(dst []byte) []byte {
	return codec.AppendBytes(appendPeer(dst, e.ID, e.Addrs), e.Metadata)
}

func readExtended(r *codec.Reader) Extended {
	return Extended{peer.ID(r.Text()), codec.List(r, (*codec.Reader).Text), r.Bytes()}
}

func appendPeer(dst []byte, id peer.ID, addrs []string) []byte {
	return codec.AppendList(codec.AppendBytes(dst, id), addrs, func(addr string, dst []byte) []byte {
		return codec.AppendBytes(dst, addr)
	})
}
