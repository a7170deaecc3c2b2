package local

import (
	"cmp"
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
// a client's configuration that trusts it.
func WriteCertificate(certificateFile, keyFile string, hosts ...string) (*tls.Config, error) {
	certificate, err := issue(serving(append([]string{"localhost", "127.0.0.1"}, hosts...)...), nil, certificateFile, keyFile)
	trust := &tls.Config{RootCAs: x509.NewCertPool()}
	trust.RootCAs.AppendCertsFromPEM(certificate)
	return trust, err
}

// WriteAuthority writes a new certificate that can sign those of IssueCertificate, and its key.
func WriteAuthority(certificateFile, keyFile string) error {
	template := &x509.Certificate{Subject: pkix.Name{CommonName: "hushdex lab"}, KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true}
	_, err := issue(template, nil, certificateFile, keyFile)
	return err
}

// IssueCertificate writes a new certificate for a host, and its key.
func IssueCertificate(authority tls.Certificate, host, certificateFile, keyFile string) error {
	_, err := issue(serving(host), &authority, certificateFile, keyFile)
	return err
}

func serving(hosts ...string) *x509.Certificate {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "hushdex on " + hosts[0]}, KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template
}

// issue returns the certificate as it wrote it. Without an authority it signs itself. The key is P-256, as most on the web are.
func issue(template *x509.Certificate, authority *tls.Certificate, certificateFile, keyFile string) ([]byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-time.Hour), time.Now().AddDate(1, 0, 0)
	authority = cmp.Or(authority, &tls.Certificate{Leaf: template, PrivateKey: key})
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, authority.Leaf, key.Public(), authority.PrivateKey)
	if err != nil {
		return nil, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER})
	return certificate, errors.Join(
		os.WriteFile(certificateFile, certificate, 0o600),
		os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600),
	)
}

// CertificateFile returns the path of the certificate of a cluster with Options.TLS. A child
// process trusts it if SSL_CERT_FILE names it. Each Start makes a new one.
func (c *Cluster) CertificateFile() string { return c.path("find.crt") }

// KeyFile returns the path of that certificate's key.
func (c *Cluster) KeyFile() string { return c.path("find.key") }

// TLSConfig returns a client's configuration that trusts the find URLs. It is nil without Options.TLS.
func (c *Cluster) TLSConfig() *tls.Config { return c.trust.Clone() }
