package mesh

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"github.com/hushdex/hushdex/internal/platform/auth"
)

// This file makes and retires sets of credentials, in a folder that has every role's.

// CreateCredentials makes a new cluster's credentials, each in dir/ROLE. It never replaces one.
func CreateCredentials(dir string) error {
	for _, role := range Roles {
		if _, err := os.Lstat(filepath.Join(dir, string(role))); err == nil {
			return fmt.Errorf("%s already holds credentials, which are never replaced: %w", dir, fs.ErrExist)
		}
	}
	return addSet(dir, nil, auth.FirstSet)
}

// RotateCredentials adds a new set beside the one in use, unless every role has one already. It returns the new set's ID.
func RotateCredentials(dir string) (auth.SetID, error) {
	held, lock, err := readRoles(dir)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if newest, err := newestOfAll(dir, held); err == nil && isRotating(held) {
		return newest, nil
	}
	for role, all := range held { // a rotation that was cut short starts again
		held[role] = all[:slices.IndexFunc(all, set.isTrusted)+1]
	}
	if _, err := newestOfAll(dir, held); err != nil {
		return "", err
	}
	for role, all := range held {
		if err := all.writeFiles(dir, role, authorityFile, certificateFile); err != nil {
			return "", err
		}
	}
	id := auth.SetID(strings.ToLower(rand.Text()[:8]))
	return id, addSet(dir, held, id)
}

// RetireCredentials stops trusting all sets but the newest, and returns its ID. It changes nothing if allow refuses that set.
func RetireCredentials(dir string, allow func(auth.SetID) error) (auth.SetID, error) {
	held, lock, err := readRoles(dir)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	newest, err := newestOfAll(dir, held)
	if err == nil && !isRotating(held) {
		err = fmt.Errorf("nothing was retired, since %s trusts only one set of credentials: to replace that, run `hushdex credentials rotate` first", dir)
	} else if err == nil {
		err = allow(newest)
	}
	if err != nil {
		return "", err
	}
	for _, role := range Roles {
		for i := range len(held[role]) - 1 {
			held[role][i].authority = nil
		}
		if err := held[role].write(dir, role); err != nil {
			return "", err
		}
	}
	return newest, nil
}

func isRotating(held map[auth.Role]sets) bool {
	return slices.ContainsFunc(Roles, func(r auth.Role) bool { return len(held[r].trusted()) > 1 })
}

// readRoles locks dir, and returns each role's sets.
func readRoles(dir string) (map[auth.Role]sets, *flock.Flock, error) {
	lock := flock.New(dir, flock.SetFlag(os.O_RDONLY))
	if err := lock.Lock(); err != nil {
		return nil, nil, err
	}
	held := map[auth.Role]sets{}
	for _, role := range Roles {
		var err error
		if held[role], err = readSets(dir, role); err != nil {
			return nil, nil, errors.Join(fmt.Errorf("%s must hold every role's subfolder: %w", dir, err), lock.Close())
		}
	}
	return held, lock, nil
}

func newestOfAll(dir string, held map[auth.Role]sets) (auth.SetID, error) {
	newest := func(role auth.Role) set { return held[role][len(held[role])-1] }
	for _, role := range Roles {
		if !newest(role).authority.Equal(newest(auth.Admin).authority) {
			return "", fmt.Errorf("the %s and admin credentials in %s are of different clusters, or one is an older copy", role, dir)
		}
	}
	return newest(auth.Admin).id(), nil
}

// addSet writes each role's sets, with a new one last. The authority's key is not kept, so nobody can make more.
func addSet(dir string, held map[auth.Role]sets, id auth.SetID) error {
	draft := template("hushdex cluster")
	draft.Subject.SerialNumber, draft.IsCA, draft.KeyUsage = string(id), true, x509.KeyUsageCertSign
	_, signer, _ := ed25519.GenerateKey(nil) // reads crypto/rand, which never fails
	authority, err := certify(draft, draft, signer, signer)
	if err != nil {
		return err
	}
	for _, role := range Roles {
		draft := template(string(role))
		draft.DNSNames = []string{serverName}
		draft.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
		_, private, _ := ed25519.GenerateKey(nil)
		leaf, err := certify(draft, authority, private, signer)
		if err != nil {
			return err
		}
		if err := append(held[role], set{tls.Certificate{Leaf: leaf, PrivateKey: private}, authority}).write(dir, role); err != nil {
			return err
		}
	}
	return nil
}

func certify(draft, authority *x509.Certificate, holder, signer ed25519.PrivateKey) (*x509.Certificate, error) {
	der, err := x509.CreateCertificate(rand.Reader, draft, authority, holder.Public(), signer)
	if err != nil {
		return nil, err
	}
	return x509.ParseCertificate(der)
}

// template describes a certificate that is valid whatever a machine's clock says.
func template(name string) *x509.Certificate {
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: name},
		NotBefore:             time.Date(1950, 1, 1, 0, 0, 0, 0, time.UTC),
		NotAfter:              time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC), // "no expiry" in RFC 5280
		KeyUsage:              x509.KeyUsageDigitalSignature,
		BasicConstraintsValid: true,
	}
}
