// Package dial connects to hosts by name, also while name servers are silent.
//
// A resolver waits 5 s for a silent server before it asks the next, which is longer than most callers allow for a
// connection. So here a look-up outlives the dial that began it, and its answer serves later dials, as in RFC 8767.
package dial

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// patience is how long a dial waits for a new answer if it has an earlier one, and for one address before it tries the next too.
	patience = 250 * time.Millisecond
	// An answer is kept for keepFor, and a look-up ends after lookUpFor. That allows several silent servers and search domains.
	keepFor, lookUpFor = 24 * time.Hour, 2 * time.Minute
	// maxNames bounds the answers that are kept, and the look-ups that run on.
	maxNames = 4096
	// maxAddresses bounds the connections that one dial may have under way.
	maxAddresses = 16
)

// A Dialer is a net.Dialer that remembers its look-ups. Every dial still asks anew. The zero value works, and it is safe for concurrent use.
type Dialer struct {
	net.Dialer

	mu    sync.Mutex
	names map[string]*name
}

// A name is what is known of one host. Its fields need the dialer's mu.
type name struct {
	addrs      []net.IPAddr
	answeredAt time.Time
	// err is that of the last look-up.
	err error
	// asking is closed when the look-up under way ends, and is nil without one.
	asking chan struct{}
}

// Default is for all of a process's connections that need no options.
var Default = new(Dialer)

// DialContext is as net.Dialer's.
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, _ := net.SplitHostPort(address)
	n, answered, known := d.ask(host)
	if n == nil {
		return d.Dialer.DialContext(ctx, network, address)
	}
	if d.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, d.Timeout)
		defer cancel()
	}
	var impatient <-chan time.Time
	if known {
		impatient = time.After(patience)
	}
	select {
	case <-answered:
	case <-impatient:
	case <-ctx.Done():
	}
	addrs, err := d.answer(n)
	if len(addrs) == 0 {
		silence := &net.DNSError{Err: "no answer yet", Name: host, UnwrapErr: ctx.Err(), IsTimeout: true}
		return nil, &net.OpError{Op: "dial", Net: network, Err: cmp.Or(err, error(silence))}
	}
	return d.connect(ctx, network, addrs, port)
}

// AwaitAny returns once one of some addresses can be dialed without waiting for a name server, or all their look-ups have failed.
// It is for a command, which has no later try.
func AwaitAny[Address ~string](ctx context.Context, d *Dialer, addresses []Address) {
	resolved := make(chan bool, len(addresses))
	for _, address := range addresses {
		host, _, _ := net.SplitHostPort(string(address))
		if n, answered, known := d.ask(host); n == nil || known {
			resolved <- true
		} else {
			go func() {
				<-answered
				addrs, _ := d.answer(n)
				resolved <- len(addrs) > 0
			}()
		}
	}
	for range addresses {
		select {
		case ok := <-resolved:
			if ok {
				return
			}
		case <-ctx.Done():
			return
		}
	}
}

func (d *Dialer) answer(n *name) ([]net.IPAddr, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return n.addrs, n.err
}

// ask begins a look-up unless one is under way, and says whether there is an earlier answer.
// It returns nil for a host that is no name, or if too many are under way.
func (d *Dialer) ask(host string) (_ *name, answered <-chan struct{}, known bool) {
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return nil, nil, false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	n := d.names[host]
	if n == nil {
		if !d.makeRoom() {
			return nil, nil, false
		}
		n = new(name)
		d.names[host] = n
	}
	if time.Since(n.answeredAt) > keepFor {
		n.addrs = nil
	}
	if n.asking == nil {
		n.asking = make(chan struct{})
		go d.lookUp(host, n)
	}
	return n, n.asking, len(n.addrs) > 0
}

// makeRoom forgets some name if it must, and reports whether there is room for another. It needs mu.
func (d *Dialer) makeRoom() bool {
	if d.names == nil {
		d.names = map[string]*name{}
	}
	for host, n := range d.names {
		if len(d.names) < maxNames {
			break
		}
		if n.asking == nil {
			delete(d.names, host)
		}
	}
	return len(d.names) < maxNames
}

// lookUp keeps the earlier answer unless it gets another, or hears that the name is gone.
func (d *Dialer) lookUp(host string, n *name) {
	ctx, cancel := context.WithTimeout(context.Background(), lookUpFor)
	defer cancel()
	addrs, err := d.Resolver.LookupIPAddr(ctx, host)
	d.mu.Lock()
	defer d.mu.Unlock()
	if failure, ok := errors.AsType[*net.DNSError](err); err == nil || ok && failure.IsNotFound {
		n.addrs, n.answeredAt = alternate(addrs), time.Now()
	}
	close(n.asking)
	n.asking, n.err = nil, err
}
