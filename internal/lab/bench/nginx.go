package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/hushdex/hushdex/internal/lab/host"
	"github.com/hushdex/hushdex/internal/platform/auth"
)

// balancer is the role of nginx's workers.
const balancer auth.Role = "balancer"

// nginxMain is what the shipped file is included in, as its comment advises.
const nginxMain = `daemon off;
pid %s;
worker_processes %d;
worker_rlimit_nofile 16384;
events { worker_connections 16384; }
http {
%s
}
`

// balance puts nginx before the servers, on their cores, with deploy/nginx.conf changed only in its addresses and certificate.
func (s *subject) balance(ctx context.Context, shipped string, cores host.Cores) error {
	text, err := os.ReadFile(shipped)
	if err != nil {
		return err
	}
	addr := s.cluster.SpareAddr(1)
	site := regexp.MustCompile(`(?m)^ *server 10\.0\.2\.\d+:443 .*\n`).ReplaceAllStringFunc(string(text), func(line string) (lines string) {
		for _, url := range s.find {
			if example := "10.0.2.1:443"; strings.Contains(line, example) {
				lines += strings.Replace(line, example, strings.TrimPrefix(url, "https://"), 1)
			}
		}
		return lines
	})
	site = strings.NewReplacer(
		"listen 443 ", "listen "+addr+" ", "/etc/hushdex/find.crt", s.cluster.CertificateFile(), "/etc/hushdex/find.key", s.cluster.KeyFile(),
		"find.example", "localhost", "/etc/ssl/certs/ca-certificates.crt", s.cluster.CertificateFile(),
	).Replace(site)
	if !strings.Contains(site, addr) || !strings.Contains(site, strings.TrimPrefix(s.find[0], "https://")) {
		return fmt.Errorf("--nginx needs TLS, and the addresses of deploy/nginx.conf in %s", shipped)
	}
	path := filepath.Join(s.scratch, "nginx.conf")
	if err := os.WriteFile(path, fmt.Appendf(nil, nginxMain, filepath.Join(s.scratch, "nginx.pid"), len(cores), site), 0o600); err != nil {
		return err
	}
	nginx := s.cluster.Companion("nginx", "https://"+addr, []string{"taskset", "-c", cores.String(), "nginx", "-e", "stderr", "-c", path})
	s.undo = append(s.undo, nginx.Stop)
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	err = errors.Join(nginx.Start(), nginx.WaitReady(ctx))
	for s.find = []string{nginx.URL}; err == nil && len(s.balancers) < len(cores); {
		s.balancers, err = host.Children(nginx.PID())
		err = errors.Join(err, ctx.Err())
	}
	return err
}
