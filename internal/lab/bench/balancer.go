package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/hushdex/hushdex/internal/lab/host"
	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/platform/auth"
	protocol "github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/tools/local"
)

const balancerRole auth.Role = "balancer"

// A balancer is HAProxy in the fronts' place. It ends TLS, and sends each
// lookup to the group that owns the prefix's first byte, which apps put in a header.
type balancer struct {
	*exec.Cmd
	ports *local.Ports
}

func (s *subject) startBalancer(ctx context.Context, cores host.Cores) error {
	layout, err := load.FetchLayout(ctx, s.find[0])
	if err != nil {
		return err
	}
	certificate := filepath.Join(s.scratch, "find.pem")
	if _, err := local.WriteCertificate(certificate, certificate+".key"); err != nil {
		return err
	}
	ports, err := local.ReservePorts(1)
	if err != nil {
		return err
	}
	listen, config := "127.0.0.1:"+strconv.Itoa(ports.Base), filepath.Join(s.scratch, "haproxy.cfg")
	b := &balancer{exec.Command("taskset", "-c", cores.String(), "haproxy", "-db", "-n", "9000", "-f", config), ports}
	b.Stderr = os.Stderr
	if err := errors.Join(os.WriteFile(config, []byte(routeByShard(layout, listen, certificate)), 0o600), os.Setenv("SSL_CERT_FILE", certificate)); err != nil {
		return err
	}
	if err := b.Start(); err != nil {
		return err
	}
	s.balancer, s.find = b, []string{"https://" + listen}
	for ctx.Err() == nil {
		if _, err := load.FetchLayout(ctx, s.find[0]); err == nil {
			break
		}
	}
	return ctx.Err()
}

func (b *balancer) stop() {
	_ = b.Process.Kill() // fails only if it has ended
	_ = b.Wait()         // reports the kill
	b.ports.Release()
}

// routeByShard returns the fastest configuration: no checks, retries or other headers.
func routeByShard(layout protocol.Layout, listen, certificate string) string {
	var text strings.Builder
	fmt.Fprintf(&text, "defaults\n mode http\n timeout connect 1s\n timeout client 10m\n timeout server 10s\n http-reuse always\n")
	fmt.Fprintf(&text, "frontend apps\n bind %s ssl crt %s\n default_backend group0\n", listen, certificate)
	for _, shard := range layout.Shards {
		fmt.Fprintf(&text, " use_backend group%d if { req.hdr_val(%s) le %d }\n", shard.Group, load.FirstByteHeader, shard.Last>>8)
	}
	for group, urls := range layout.Groups {
		fmt.Fprintf(&text, "backend group%d\n balance roundrobin\n", group)
		for i, url := range urls {
			_, addr, _ := strings.Cut(url, "://")
			fmt.Fprintf(&text, " server node%d %s\n", i, addr)
		}
	}
	return text.String()
}
