package fetch

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/multiformats/go-multiaddr"
)

// This file decides which failures are the worker's own. Those must never count against a publisher.

// ErrLocal marks an ErrUnreachable whose cause is, or may well be, in the worker. The publisher may not even have been asked.
var ErrLocal = errors.New("a fault of this worker")

// local returns an ErrLocal that is also of some kind, and does not say so.
func local(kind error, why string) *localError { return &localError{kind: kind, why: why} }

type localError struct {
	kind error
	why  string
	// byAddress is whether an address alone can cause it: a name that does not exist, or IPv6 at a worker that has none.
	byAddress bool
}

// isSurelyLocal reports whether err is an ErrLocal that nobody can bring about by announcing an address.
func isSurelyLocal(err error) bool {
	e, is := errors.AsType[*localError](err)
	return is && !e.byAddress
}

// unlessByAddress takes the blame for err off the worker, if an address that has never served the chain can have caused it.
// Or else announcing such an address would keep a publisher from ever being silent, forgotten or believed.
func (a *candidate) unlessByAddress(err error) error {
	e, is := errors.AsType[*localError](err)
	if !is || !e.byAddress {
		return err
	}
	c := a.client
	c.mu.Lock()
	defer c.mu.Unlock()
	if slices.Contains(c.inUse, a) || slices.Contains(c.copies, a) {
		return err
	}
	return e.kind
}

func (e *localError) Error() string   { return fmt.Sprintf("%v: %.300s", ErrLocal, e.why) }
func (e *localError) Unwrap() []error { return []error{ErrLocal, e.kind} }

// shortages are how the kernel says that the worker has run out of descriptors, ports or memory.
var shortages = []error{syscall.EMFILE, syscall.ENFILE, syscall.EADDRNOTAVAIL, syscall.ENOBUFS, syscall.ENOMEM}

func isShortage(err error) bool {
	return slices.ContainsFunc(shortages, func(shortage error) bool { return errors.Is(err, shortage) })
}

// shortage returns the ErrLocal for one.
func (n *Network) shortage(err error) error {
	e := local(failure(ErrUnreachable, err), err.Error())
	if e.byAddress = errors.Is(err, syscall.EADDRNOTAVAIL); !e.byAddress {
		n.web.CloseIdleConnections() // or they would keep it up
	}
	return e
}

// dialingKey marks a request's context. Its value is an *atomic.Bool, which is set from when a dial begins until that has succeeded.
type dialingKey struct{}

func noteDialing(ctx context.Context, dialing bool) {
	if flag, ok := ctx.Value(dialingKey{}).(*atomic.Bool); ok {
		flag.Store(dialing)
	}
}

// nameOf returns the host name that must be resolved to dial an address, or "".
func nameOf(addr multiaddr.Multiaddr) string {
	if len(addr) == 0 || !slices.Contains([]int{multiaddr.P_DNS, multiaddr.P_DNS4, multiaddr.P_DNS6}, addr[0].Code()) {
		return ""
	}
	return addr[0].Value()
}

// A resolverCheck tells a name that has gone from a resolver that has failed. Either can give any error, so only an answer shows which.
type resolverCheck struct {
	resolver *net.Resolver
	timeout  time.Duration
	// witness is the last name at which a publisher has answered.
	witness atomic.Pointer[string]

	mu sync.Mutex
	// workedAt is when the resolver last gave an answer here.
	workedAt time.Time
}

// works reports whether the resolver knows a name, or else the witness.
func (c *resolverCheck) works(ctx context.Context, name string) bool {
	c.mu.Lock()
	lately := time.Since(c.workedAt) < c.timeout
	c.mu.Unlock()
	witness := c.witness.Load()
	return lately || c.knows(ctx, name) || witness != nil && *witness != name && c.knows(ctx, *witness)
}

func (c *resolverCheck) knows(ctx context.Context, name string) bool {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	if _, err := c.resolver.LookupIPAddr(ctx, name); err != nil {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.workedAt = time.Now()
	return true
}

// blameResolver runs a request, and makes its failure to connect the worker's own if no name can be resolved.
func (a *candidate) blameResolver(ctx context.Context, send func(context.Context) (body, error)) (body, error) {
	if a.name == "" {
		return send(ctx)
	}
	check, dialing := &a.client.network.names, new(atomic.Bool)
	got, err := send(context.WithValue(ctx, dialingKey{}, dialing))
	switch {
	case err == nil:
		check.witness.Store(&a.name)
	case dialing.Load() && errors.Is(err, ErrUnreachable) && !errors.Is(err, ErrLocal) && ctx.Err() == nil && !check.works(ctx, a.name):
		why := fmt.Sprintf("it can resolve neither %s nor the name of any other publisher; check its resolver, and that name", a.name)
		err = &localError{kind: err, why: why, byAddress: true}
	}
	return got, err
}
