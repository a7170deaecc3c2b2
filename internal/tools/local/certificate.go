package local

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"time"
)

// WriteCertificate writes a new self-signed certificate for loopback and any other hosts, and its key, and returns
// a client's configuration that trusts it. The key is P-256, as most on the web are.
func WriteCertificate(certificateFile, keyFile string, hosts ...string) (*tls.Config, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: "hushdex on loopback"},
		NotBefore:   time.Now().Add(-time.Hour),
		NotAfter:    time.Now().AddDate(1, 0, 0),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
		DNSNames:    []string{"localhost"},
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER})
	trust := &tls.Config{RootCAs: x509.NewCertPool()}
	trust.RootCAs.AppendCertsFromPEM(certificate)
	return trust, errors.Join(
		os.WriteFile(certificateFile, certificate, 0o600),
		os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600),
	)
}

// NewCertificate makes the certificate of CertificateFile, which a companion may need where the cluster has no TLS.
func (c *Cluster) NewCertificate() (err error) {
	c.trust, err = WriteCertificate(c.CertificateFile(), c.KeyFile())
	return err
}

// CertificateFile returns the path of the certificate of a cluster with Options.TLS. A child
// process trusts it if SSL_CERT_FILE names it. Each Start makes a new one.
func (c *Cluster) CertificateFile() string { return c.path("find.crt") }

// KeyFile returns the path of that certificate's key.
func (c *Cluster) KeyFile() string { return c.path("find.key") }

// TLSConfig returns a client's configuration that trusts the find URLs. It is nil without Options.TLS.
func (c *Cluster) TLSConfig() *tls.Config { return c.trust.Clone() }
