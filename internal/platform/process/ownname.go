package process

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"time"

	"github.com/hushdex/hushdex/internal/platform/dial"
)

const (
	// nameLag is how long a name may go on leading to a process's former address. After
	// that the process is taken to be unable to reach itself, as behind some NATs.
	nameLag = time.Minute
	// nameTry bounds one try at connecting, and namePause is the time between two.
	nameTry, namePause = time.Second, 250 * time.Millisecond
	// minSettling is how long a reader may go on trying the former address, and then avoiding the server.
	minSettling = 4 * time.Second
)

// AwaitOwnName returns once the name in the process's URL leads to something that takes connections, or after nameLag.
// Until then readers may be sent to the address that it had before. If the name was late, it waits as long again, for their resolvers.
// It tells note why it waits, and at the end "".
func (p *Process) AwaitOwnName(ctx context.Context, note func(why string)) {
	u, err := url.Parse(p.URL)
	if err != nil {
		return
	}
	if _, err := netip.ParseAddr(u.Hostname()); err == nil {
		return
	}
	note(fmt.Sprintf("the name in its URL, %s, may not lead readers to it yet; this wait ends within %v", u.Hostname(), nameLag))
	defer note("")
	address := net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), u.Scheme))
	for began, late := time.Now(), false; ctx.Err() == nil; late = true {
		trying, cancel := context.WithTimeout(ctx, nameTry)
		conn, err := dial.Default.DialContext(trying, "tcp", address)
		cancel()
		switch waited := time.Since(began); {
		case err == nil:
			if conn.Close(); late {
				sleep(ctx, min(max(waited, minSettling), nameLag-waited))
			}
			return
		case waited >= nameLag:
			p.Log.Warn("this process cannot reach its own URL; check that readers can", "error", err)
			return
		}
		sleep(ctx, namePause)
	}
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
