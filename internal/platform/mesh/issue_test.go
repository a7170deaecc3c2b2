package mesh

import (
	"cmp"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/hushdex/hushdex/internal/platform/auth"
)

func copyOf(t *testing.T, dir string) string {
	copied := t.TempDir()
	must(0, os.CopyFS(copied, os.DirFS(dir)))
	return copied
}

func allowAny(auth.SetID) error { return nil }

// talk reports whether a handshake succeeds at both ends.
func talk(client, server *tls.Config) bool {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	dialled := make(chan error, 1)
	go func() {
		conn, err := tls.Dial("tcp", listener.Addr().String(), client)
		if err == nil {
			_, _ = io.Copy(io.Discard, conn)
			conn.Close()
		}
		dialled <- err
	}()
	conn := tls.Server(must(listener.Accept()), server)
	err := conn.Handshake()
	conn.Close()
	return cmp.Or(err, <-dialled) == nil
}

func TestOnlyNeighbouringStagesOfRotationsTalk(t *testing.T) {
	dir := credentials(t)
	stages := []string{copyOf(t, dir)}
	for range 2 {
		if added := must(RotateCredentials(dir)); added != must(RotateCredentials(dir)) {
			t.Fatal("a repeated rotation made another set")
		}
		stages = append(stages, copyOf(t, dir))
		must(RetireCredentials(dir, allowAny))
		stages = append(stages, copyOf(t, dir))
	}
	first := must(must(LoadCredential(stages[0], auth.Node)).Secrets("purpose"))[auth.FirstSet]
	for i, from := range stages {
		client := must(LoadCredential(from, auth.Node))
		if secrets := must(client.Secrets("purpose")); secrets[auth.FirstSet] != first || (secrets[client.Current()] == first) != (i < 2) {
			t.Errorf("stage %d has lost the first secret, or derives keys from the wrong one", i)
		}
		for j, to := range stages {
			apart := max(i-j, j-i)
			server, want := must(LoadCredential(to, auth.Node)).TLS(), apart <= 1 || apart == 2 && i%2 == 1
			if talk(client.TLS(), server) != want || talk(client.LookupTLS(), server) != want {
				t.Errorf("stages %d and %d should talk: %v", i, j, want)
			}
		}
	}
	// The holder of a retired key may trust whom it likes.
	server := must(LoadCredential(dir, auth.Node)).TLS()
	holder := server.Clone()
	holder.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &must(LoadCredential(stages[2], auth.Node)).TLS().Certificates[0], nil
	}
	if talk(holder, server) {
		t.Error("a retired credential was accepted")
	}
}

func TestARotationThatWasCutShortIsNotRetiredAndCanBeRepeated(t *testing.T) {
	before := credentials(t)
	after := copyOf(t, before)
	must(RotateCredentials(after))
	for _, role := range Roles {
		for _, name := range []string{keyFile, certificateFile, authorityFile} {
			dir := copyOf(t, before)
			if _, err := RetireCredentials(dir, allowAny); err == nil {
				t.Fatalf("without the new %s/%s, the old set was retired", role, name)
			}
			want := []auth.SetID{auth.FirstSet, must(RotateCredentials(dir))}
			for _, other := range Roles {
				if got := must(LoadCredential(dir, other)).Trusted(); !slices.Equal(got, want) {
					t.Fatalf("cut before %s/%s, %s then trusts %v, want %v", role, name, other, got, want)
				}
			}
			file := filepath.Join(string(role), name)
			must(0, os.WriteFile(filepath.Join(before, file), must(os.ReadFile(filepath.Join(after, file))), 0o600))
		}
	}
}

func TestRotationRefusesAFolderThatIsNotOneClustersWhole(t *testing.T) {
	dir := credentials(t)
	node := filepath.Join(dir, string(auth.Node))
	must(0, os.RemoveAll(node))
	if _, err := RotateCredentials(dir); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("without the node's: %v", err)
	}
	must(0, os.CopyFS(node, os.DirFS(filepath.Join(credentials(t), string(auth.Node)))))
	if _, err := RotateCredentials(dir); err == nil || !strings.Contains(err.Error(), "different clusters") {
		t.Errorf("with another cluster's: %v", err)
	}
}
