package dial

import (
	"cmp"
	"context"
	"net"
	"time"
)

// A net.Dialer cannot be given a name's addresses, so this file chooses among them as RFC 8305 does.

// alternate takes turns between IPv4 and IPv6, so that a family which does not work delays a dial only once.
func alternate(addrs []net.IPAddr) (mixed []net.IPAddr) {
	var families [2][]net.IPAddr
	for _, addr := range addrs {
		if (addr.IP.To4() == nil) == (addrs[0].IP.To4() == nil) {
			families[0] = append(families[0], addr)
		} else {
			families[1] = append(families[1], addr)
		}
	}
	for i := range addrs {
		for _, family := range families {
			if i < len(family) && len(mixed) < maxAddresses {
				mixed = append(mixed, family[i])
			}
		}
	}
	return mixed
}

// connect tries each address once the one before it has failed or is slow. It returns the first connection, or else the first error.
func (d *Dialer) connect(ctx context.Context, network string, addrs []net.IPAddr, port string) (conn net.Conn, err error) {
	type outcome struct {
		conn net.Conn
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome)
	for pending := 0; pending > 0 || conn == nil && len(addrs) > 0; {
		var slow <-chan time.Time
		if conn == nil && len(addrs) > 0 {
			address := net.JoinHostPort(addrs[0].String(), port)
			addrs, pending, slow = addrs[1:], pending+1, time.After(patience)
			go func() {
				conn, err := d.Dialer.DialContext(ctx, network, address)
				outcomes <- outcome{conn, err}
			}()
		}
		select {
		case <-slow:
		case o := <-outcomes:
			switch pending--; {
			case o.err != nil:
				err = cmp.Or(err, o.err)
			case conn != nil:
				o.conn.Close()
			default:
				conn = o.conn
				cancel()
			}
		}
	}
	if conn != nil {
		return conn, nil
	}
	return nil, err
}
