package process

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// certificatePoll is how often the files are read. Comparing their contents notices
// every way of replacing them: in place, by renaming, or by turning a symbolic link.
const certificatePoll = 2 * time.Second

// SurviveHangup keeps SIGHUP from ending the program, for good.
func SurviveHangup() { signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP) }

// A Certificate is a server's certificate and key, which follow their files.
type Certificate struct {
	certFile, keyFile string
	log               *slog.Logger
	expiry, refused   prometheus.Gauge

	current atomic.Pointer[tls.Certificate]
	// certPEM and keyPEM are what current was made of. refusal is the last error logged, until a reload works.
	certPEM, keyPEM []byte
	refusal         string
}

// LoadCertificate reads a certificate chain and its key from PEM files. The registry may be nil.
func LoadCertificate(certFile, keyFile string, log *slog.Logger, registry prometheus.Registerer) (*Certificate, error) {
	gauge := func(name, help string) prometheus.Gauge {
		return promauto.With(registry).NewGauge(prometheus.GaugeOpts{Name: "hushdex_certificate_" + name, Help: help})
	}
	c := &Certificate{
		certFile: certFile, keyFile: keyFile, log: log,
		expiry:  gauge("expiry_timestamp_seconds", "When the certificate being served expires."),
		refused: gauge("refused", "1 if the files hold a certificate that cannot be used, so that an older one is served."),
	}
	if err := c.load(); err != nil {
		return nil, fmt.Errorf("--tls-cert and --tls-key: %w", err)
	}
	return c, nil
}

// TLSConfig returns a server's configuration that gives each new connection the current certificate.
func (c *Certificate) TLSConfig() *tls.Config {
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.current.Load(), nil }}
}

// CertificateExpiry returns when the public listener's certificate expires, in Unix seconds, or 0 without TLS.
func (p *Process) CertificateExpiry() uint64 {
	if p.certificate == nil {
		return 0
	}
	return uint64(max(p.certificate.current.Load().Leaf.NotAfter.Unix(), 1))
}

// Watch reloads the certificate on SIGHUP and when its files change, until ctx ends.
func (c *Certificate) Watch(ctx context.Context) {
	hangup := make(chan os.Signal, 1)
	signal.Notify(hangup, syscall.SIGHUP)
	defer signal.Stop(hangup)
	poll := time.NewTicker(certificatePoll)
	defer poll.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-hangup:
			c.refusal = "" // the operator has asked, so say it again
		case <-poll.C:
		}
		c.reload()
	}
}

func (c *Certificate) reload() {
	before := c.current.Load()
	if err := c.load(); err != nil {
		if err.Error() != c.refusal {
			c.log.Error("cannot use the new certificate, and keeping the old one", "certificate", c.certFile, "key", c.keyFile, "error", err)
		}
		c.refusal = err.Error()
		c.refused.Set(1)
		return
	}
	c.refusal = ""
	c.refused.Set(0)
	if now := c.current.Load(); now != before {
		c.log.Info("serving a new certificate", "certificate", c.certFile, "expires", now.Leaf.NotAfter)
	}
}

// load makes current what the files hold, or changes nothing.
func (c *Certificate) load() error {
	certPEM, err := os.ReadFile(c.certFile)
	if err != nil {
		return err
	}
	keyPEM, err := os.ReadFile(c.keyFile)
	if err != nil {
		return err
	}
	replacing := c.current.Load() != nil
	if replacing && bytes.Equal(certPEM, c.certPEM) && bytes.Equal(keyPEM, c.keyPEM) {
		return nil
	}
	pair, err := tls.X509KeyPair(certPEM, keyPEM)
	if err != nil {
		return err
	}
	// At the start there is no better one to serve.
	if leaf, now := pair.Leaf, time.Now(); replacing && (now.Before(leaf.NotBefore) || now.After(leaf.NotAfter)) {
		return fmt.Errorf("it is valid only from %s to %s", leaf.NotBefore.Format(time.RFC3339), leaf.NotAfter.Format(time.RFC3339))
	}
	c.certPEM, c.keyPEM = certPEM, keyPEM
	c.current.Store(&pair)
	c.expiry.Set(float64(pair.Leaf.NotAfter.Unix()))
	return nil
}
