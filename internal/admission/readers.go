package admission

import (
	"hash/maphash"
	"net/netip"
	"sync/atomic"
	"time"
)

// A Reader has a share of each resource, equal to those of its siblings. One that has jobs has no children.
// The zero value is ready, and belongs to the first Queue that is given a job of its.
type Reader struct {
	// Parent is nil at the top.
	Parent *Reader
	// Weight is how many shares it has, if more than one.
	Weight int
	// Assured is set for work within a floor, and for all readers above it.
	Assured bool
	account account
	shares  [Resources]share
	// refusedAt is when it was last refused a core along with its crowd.
	refusedAt time.Time
}

// A Network is the readers behind one address. Its connections are its children.
type Network struct {
	Reader
	// Others is a child for requests that no connection answers for, such as those through a proxy.
	Others Reader
	// Handshakes is for connections that are not made yet.
	Handshakes Reader
}

// NewNetwork returns a network with so many shares.
func NewNetwork(weight int) *Network {
	n := &Network{Reader: Reader{Weight: weight}}
	n.Others.Parent, n.Handshakes.Parent = &n.Reader, &n.Reader
	return n
}

// NewAssuredNetwork returns one whose work goes before that of all others.
func NewAssuredNetwork() *Network {
	n := NewNetwork(1)
	n.Assured, n.Others.Assured, n.Handshakes.Assured = true, true, true
	return n
}

// Networks gives each address a Network. It is indexed by a hash, so it holds no address and cannot grow. Two that collide share one.
type Networks struct {
	seed   maphash.Seed
	byHash [1 << 14]atomic.Pointer[Network]
	// handshakes is the one share of all their handshakes. With one each, thousands of new addresses would go before every reader that is connected.
	handshakes Reader
}

// New returns a network such as Of gives, for no address.
func (t *Networks) New() *Network {
	n := NewNetwork(1)
	n.Handshakes.Parent = &t.handshakes
	return n
}

// NewNetworks returns an empty table.
func NewNetworks() *Networks {
	return &Networks{seed: maphash.MakeSeed(), handshakes: Reader{Weight: handshakesWeight}}
}

// handshakesWeight lets new readers in while a few addresses flood other paths. A handshake costs twenty requests.
const handshakesWeight = 8

// Of returns an address's network. One machine can have a whole IPv6 /64, so that counts as one address.
func (t *Networks) Of(a netip.Addr) *Network {
	bytes := a.As16()
	if a.Unmap().Is6() {
		clear(bytes[8:])
	}
	place := &t.byHash[maphash.Comparable(t.seed, bytes)%uint64(len(t.byHash))]
	if place.Load() == nil {
		place.CompareAndSwap(nil, t.New())
	}
	return place.Load()
}
