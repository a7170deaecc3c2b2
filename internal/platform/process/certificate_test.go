package process

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// newPair returns a certificate that is valid between two times, counted from now, and its key.
func newPair(t *testing.T, from, to time.Duration) (cert, key []byte) {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{NotBefore: time.Now().Add(from), NotAfter: time.Now().Add(to)}
	cert, certErr := x509.CreateCertificate(rand.Reader, template, template, public, private)
	key, keyErr := x509.MarshalPKCS8PrivateKey(private)
	if err := errors.Join(certErr, keyErr); err != nil {
		t.Fatal(err)
	}
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})
}

func TestABadCertificateIsNamedOnceAndTheOldOneStays(t *testing.T) {
	certFile, keyFile := filepath.Join(t.TempDir(), "cert.pem"), filepath.Join(t.TempDir(), "key.pem")
	write := func(cert, key []byte) {
		if err := errors.Join(os.WriteFile(certFile, cert, 0o600), os.WriteFile(keyFile, key, 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	oldCert, oldKey := newPair(t, -time.Hour, time.Hour)
	newCert, newKey := newPair(t, -time.Hour, time.Hour)
	for name, spoil := range map[string]func(){
		"empty":         func() { write(nil, nil) },
		"half written":  func() { write(newCert[:len(newCert)/2], newKey) },
		"the old key":   func() { write(newCert, oldKey) },
		"swapped":       func() { write(newKey, newCert) },
		"missing":       func() { os.Remove(keyFile) },
		"expired":       func() { write(newPair(t, -2*time.Hour, -time.Hour)) },
		"not yet valid": func() { write(newPair(t, time.Hour, 2*time.Hour)) },
	} {
		write(oldCert, oldKey)
		var logged bytes.Buffer
		c, err := LoadCertificate(certFile, keyFile, slog.New(slog.NewTextHandler(&logged, nil)), nil)
		if err != nil {
			t.Fatal(err)
		}
		config := c.TLSConfig()
		serves := func(cert []byte) bool {
			block, _ := pem.Decode(cert)
			served, err := config.GetCertificate(nil)
			return err == nil && bytes.Equal(served.Certificate[0], block.Bytes)
		}
		spoil()
		c.reload()
		c.reload()
		if !serves(oldCert) || strings.Count(logged.String(), "level=ERROR") != 1 || !strings.Contains(logged.String(), certFile) {
			t.Errorf("%s: the old one is served: %t, and the log is:\n%s", name, serves(oldCert), &logged)
		}
		write(newCert, newKey)
		c.reload()
		if !serves(newCert) {
			t.Errorf("%s: a good certificate was not taken afterwards", name)
		}
	}
}
