package mesh

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/wal"
)

// A role's folder has three files. Two list its key and its certificate in each set, oldest first. The third has the authorities
// of the sets that are still trusted. A retired set's key stays, since older pins and archives are derived from it.
const (
	keyFile         = "key.pem"
	certificateFile = "cert.pem"
	authorityFile   = "ca.pem"
)

// A set is one role's part of the credentials that one authority signed. The authority is nil once the set is retired.
type set struct {
	pair      tls.Certificate
	authority *x509.Certificate
}

func (s set) id() auth.SetID { return auth.SetID(s.pair.Leaf.Issuer.SerialNumber) }

func (s set) isTrusted() bool { return s.authority != nil }

// sets has the oldest first. The last is trusted.
type sets []set

func (all sets) trusted() sets {
	return slices.DeleteFunc(slices.Clone(all), func(s set) bool { return !s.isTrusted() })
}

func (all sets) ids() (ids []auth.SetID) {
	for _, s := range all {
		ids = append(ids, s.id())
	}
	return ids
}

func readSets(dir string, role auth.Role) (sets, error) {
	folder := filepath.Join(dir, string(role))
	all, err := readPairs(folder)
	if err != nil {
		return nil, fmt.Errorf("load the %s credential, which `hushdex credentials` makes: %w", role, err)
	}
	for _, s := range all {
		if held := roleOf(s.pair.Leaf); held != role {
			return nil, fmt.Errorf("%s holds the credential of role %q, not %q", folder, held, role)
		}
	}
	authorities, err := readPEM(filepath.Join(folder, authorityFile))
	if err != nil {
		return nil, err
	}
	end := 0
	for _, block := range authorities {
		authority, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", filepath.Join(folder, authorityFile), err)
		}
		i := slices.IndexFunc(all, func(s set) bool { return s.pair.Leaf.CheckSignatureFrom(authority) == nil })
		if i < 0 {
			return nil, fmt.Errorf("the files in %s are not of one credential: copy all three again", folder)
		}
		all[i].authority, end = authority, max(end, i+1)
	}
	return all[:end], nil // any later set was being added, and was never trusted
}

func readPairs(folder string) (all sets, err error) {
	certificates, err := readPEM(filepath.Join(folder, certificateFile))
	if err != nil {
		return nil, err
	}
	keys, err := readPEM(filepath.Join(folder, keyFile))
	for i := 0; err == nil && i < min(len(certificates), len(keys)); i++ {
		var s set
		s.pair, err = tls.X509KeyPair(pem.EncodeToMemory(certificates[i]), pem.EncodeToMemory(keys[i]))
		all = append(all, s)
	}
	return all, err
}

// readPEM returns at least one block.
func readPEM(path string) (blocks []*pem.Block, err error) {
	data, err := os.ReadFile(path)
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		blocks = append(blocks, block)
	}
	if err == nil && len(blocks) == 0 {
		err = errors.New(path + " holds no certificate or key")
	}
	return blocks, err
}

// write replaces the authorities last, so the folder can be read whenever it is cut short.
func (all sets) write(dir string, role auth.Role) error {
	return all.writeFiles(dir, role, keyFile, certificateFile, authorityFile)
}

func (all sets) writeFiles(dir string, role auth.Role, names ...string) error {
	files := map[string][]byte{}
	add := func(name, kind string, der []byte) {
		files[name] = append(files[name], pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})...)
	}
	for _, s := range all {
		key, err := x509.MarshalPKCS8PrivateKey(s.pair.PrivateKey)
		if err != nil {
			return err
		}
		add(keyFile, "PRIVATE KEY", key)
		if add(certificateFile, "CERTIFICATE", s.pair.Leaf.Raw); s.isTrusted() {
			add(authorityFile, "CERTIFICATE", s.authority.Raw)
		}
	}
	folder := filepath.Join(dir, string(role))
	if err := wal.MakeDir(vfs.Default, folder); err != nil {
		return err
	}
	for _, name := range names {
		if err := wal.WriteFile(filepath.Join(folder, name), files[name]); err != nil {
			return err
		}
	}
	return nil
}
