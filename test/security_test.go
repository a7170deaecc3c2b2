package test

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ipni/go-libipni/announce"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/platform/mesh"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

func credentialOf(dir string, role auth.Role) *tls.Config {
	return must(mesh.LoadCredential(dir, role)).TLS()
}

// frames encodes messages as the mesh does, so that a test can send what the mesh itself would not.
func frames(payloads ...[]byte) (stream []byte) {
	for _, payload := range payloads {
		stream = append(binary.BigEndian.AppendUint32(stream, uint32(len(payload))), payload...)
	}
	return stream
}

// exchange sends stream to a mesh listener, and returns what comes back, less
// heartbeats, until the listener hangs up on the silence that follows.
func exchange(addr string, config *tls.Config, stream []byte) (reply []byte, err error) {
	conn, err := tls.Dial("tcp", addr, config)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	if _, err := conn.Write(stream); err != nil {
		return nil, err
	}
	reply, err = io.ReadAll(conn)
	return bytes.Trim(reply, "\x00"), err
}

// asRole runs f with a catalog client that holds a role's credential.
func asRole(t *testing.T, c *local.Cluster, role auth.Role, f func(context.Context, *control.Client)) {
	var members []loop.Addr
	for _, addr := range c.Catalog() {
		members = append(members, loop.Addr(addr))
	}
	l := loop.New()
	client := control.NewClient(l, members)
	network := mesh.New(must(mesh.LoadCredential(c.Credentials(), role)), func(m loop.Message) {
		l.Deliver(func() { client.Receive(m) })
	}, slog.New(slog.DiscardHandler), nil)
	defer network.Close()
	l.Network = network
	ctx, stop := context.WithCancel(t.Context())
	go func() {
		defer stop()
		f(ctx, client)
	}()
	check(l.Run(ctx))
}

// answered makes a call again for as long as the catalog is unavailable.
func answered[T any](ctx context.Context, call func(func(T, error))) (T, error) {
	for {
		if v, err := wire.Promise(call)(ctx); !errors.Is(err, control.ErrUnavailable) {
			return v, err
		}
	}
}

func TestACredentialAllowsOnlyItsRolesWork(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	foreign := t.TempDir()
	check(mesh.CreateCredentials(foreign))
	var calls [][]byte
	for _, kind := range []control.Kind{control.Ping, control.Query, control.Join, control.Inspect, control.Commit, control.Administer, control.Backup} {
		calls = append(calls, control.Frame{Kind: kind, ID: 1, Body: []byte("{}")}.Payload())
	}

	t.Run("none, or another cluster's", func(t *testing.T) {
		t.Parallel()
		for _, certificates := range [][]tls.Certificate{nil, credentialOf(foreign, auth.Admin).Certificates} {
			config := credentialOf(c.Credentials(), auth.Admin)
			config.Certificates = certificates
			for _, p := range c.Processes {
				if reply, err := exchange(p.Mesh, config, frames(calls...)); err == nil || len(reply) > 0 {
					t.Errorf("%s answered %q, %v", p.Name, reply, err)
				}
			}
		}
		o := hushdex(t, "status", "--catalog", strings.Join(c.Catalog(), ","), "--credentials", foreign)
		if o.code != 2 || o.stdout != "" || !strings.Contains(o.stderr, "certificate is another cluster's") {
			t.Errorf("status: %+v", o)
		}
	})

	// A member answers every call of a worker, if only to name the leader. That shows that the calls are well formed.
	t.Run("a worker's is heard", func(t *testing.T) {
		t.Parallel()
		localtest.Eventually(t, func() error {
			if reply, err := exchange(c.Catalog()[0], credentialOf(c.Credentials(), auth.Ingest), frames(calls[0])); len(reply) == 0 {
				return errors.Join(errors.New("no reply"), err)
			}
			return nil
		})
	})

	forbidden := append(slices.Clone(calls), []byte{loop.ConsensusProtocol, 1}, []byte{loop.WorkerProtocol, 1})
	var idle sync.WaitGroup // each waits half a minute to be hung up on, and would keep other tests from starting
	for _, p := range slices.Concat(c.Role(auth.Catalog), c.Role(auth.Ingest)) {
		getsNothing := func(t *testing.T) {
			localtest.Eventually(t, func() error {
				if reply, _ := exchange(p.Mesh, credentialOf(c.Credentials(), auth.Node), frames(forbidden...)); len(reply) > 0 {
					t.Fatalf("it answered %q", reply)
				}
				if n := metric(p.URL, `hushdex_mesh_dropped_messages_total{reason="forbidden"}`); n < float64(len(forbidden)) {
					return fmt.Errorf("it dropped %v of %d messages", n, len(forbidden))
				}
				return nil
			})
		}
		idle.Go(func() { t.Run("a node's gets nothing of "+p.Name, getsNothing) })
	}
	idle.Wait()

	t.Run("only a worker's joins with the secret, and only an operator's gives orders", func(t *testing.T) {
		t.Parallel()
		id := newProvider(t, "", "").id
		for _, role := range []auth.Role{auth.Ingest, auth.Admin} {
			asRole(t, c, role, func(ctx context.Context, catalog *control.Client) {
				roster, err := answered(ctx, func(done func(control.Roster, error)) { catalog.Join(control.Joining{}, done) })
				if has := roster.Sealing.Secret != [32]byte{}; err != nil || has != (role == auth.Ingest) {
					t.Errorf("%s has the secret: %v, %v", role, has, err)
				}
				// There is no spare, so an operator is refused too, for another reason.
				_, err = answered(ctx, func(done func(string, error)) {
					catalog.Administer(operator.Command{Verb: operator.AddGroups, Count: 1}, done)
				})
				if !errors.Is(err, control.ErrRefused) || strings.Contains(err.Error(), "admin credential") != (role == auth.Ingest) {
					t.Errorf("%s adds a group: %v", role, err)
				}
				allow := &operator.Command{Verb: operator.SetStanding, Peer: id, Standing: operator.Allowed}
				for err = control.ErrUnavailable; errors.Is(err, control.ErrUnavailable); {
					_, err = wire.Client{Catalog: wire.Blocking(catalog)}.Send(time.Now(), allow)(ctx)
				}
				refusal, refused := errors.AsType[*wire.Refusal](err)
				if role == auth.Admin && err != nil || role == auth.Ingest && (!refused || refusal.Cause != wire.Forbidden) {
					t.Errorf("%s allows a provider: %v", role, err)
				}
			})
		}
	})
}

func TestAWorkerIsClosedByDefault(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	for range 3 {
		s.start("node")
	}
	ingest, _ := s.start("ingest")
	awaitReady(t, "http://"+ingest)
	p := newProvider(t, "", "http://"+ingest)
	p.faults.Store(linkTo(p.add("c", "m", p.hashes(10))), func() error {
		t.Error("the worker fetched from loopback")
		return nil
	})

	localtest.Eventually(t, func() error {
		err := announce.Send(t.Context(), p.head, p.publisher.Addrs(), p.sender("/announce"))
		if err == nil {
			t.Fatal("a provider that is not on the allow list was let in")
		} else if !strings.Contains(err.Error(), "403") {
			return err
		}
		return nil
	})

	if o := hushdex(t, "provider", "allow", p.id.String(), "--catalog", s.catalog, "--credentials", s.credentials); o.code != 0 {
		t.Fatalf("%+v", o)
	}
	p.announce()
	if status := p.await(p.head, "waiting"); !strings.Contains(status.Reason, "--allow-private") {
		t.Errorf("the advertisement waits for %q", status.Reason)
	}
}

func TestPublicListenersServeTLS(t *testing.T) {
	t.Parallel()
	// net/http/httptest has a certificate for loopback, and a client that trusts it.
	lender := httptest.NewTLSServer(http.NotFoundHandler())
	defer lender.Close()
	pair, dir := lender.TLS.Certificates[0], t.TempDir()
	cert, key := filepath.Join(dir, "cert.pem"), filepath.Join(dir, "key.pem")
	check(os.WriteFile(cert, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Certificate[0]}), 0o600))
	check(os.WriteFile(key, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(pair.PrivateKey))}), 0o600))

	s := newSite(t)
	var node string
	for range 3 {
		node, _ = s.start("node", "--tls-cert", cert, "--tls-key", key)
	}
	ingest, _ := s.start("ingest", "--open", "--allow-private", "--tls-cert", cert, "--tls-key", key)
	p := newProvider(t, "", "https://"+ingest)
	p.web = lender.Client()
	hashes := p.hashes(10)
	p.add("c", "m", hashes)
	p.publish()

	find := func(trusted, index string) outcome {
		return run(t, "env", "SSL_CERT_FILE="+trusted, localtest.Binary(t), "find", "--index", index, cidOf(hashes[0]))
	}
	localtest.Eventually(t, func() error {
		if o := find(cert, "https://"+node); o.code != 0 || !strings.Contains(o.stdout, p.id.String()) {
			return fmt.Errorf("%+v", o)
		}
		return nil
	})
	localtest.Eventually(t, func() error { // on a busy machine, it may time out before it sees the certificate
		o := find(os.DevNull, "https://"+node)
		if o.code == 2 && strings.Contains(o.stderr, context.DeadlineExceeded.Error()) {
			return fmt.Errorf("%+v", o)
		}
		if o.code != 2 || !strings.Contains(o.stderr, "certificate") {
			t.Errorf("with a certificate that is not trusted: %+v", o)
		}
		return nil
	})
	if o := find(cert, "http://"+node); o.code != 2 {
		t.Errorf("without TLS: %+v", o)
	}
}

func TestBadFlagsAreNamed(t *testing.T) {
	t.Parallel()
	credentials, taken := t.TempDir(), must(net.Listen("tcp", "127.0.0.1:0"))
	defer taken.Close()
	check(mesh.CreateCredentials(credentials))
	member := taken.Addr().String()
	for want, flags := range map[string][]string{
		"--name":              {"--name", "a\nb"},
		"--tls-key":           {"--tls-cert", "cert.pem"},
		"--url":               {"--url", "node-1"},
		"--listen":            {"--listen", member},
		"twice":               {"--catalog", member},
		"host:port":           {"--catalog", "nowhere"},
		"hushdex credentials": {"--credentials", t.TempDir()},
	} {
		args := []string{
			"node", "--name", "n", "--dir", "data", "--credentials", credentials, "--catalog", member,
			"--mesh", "127.0.0.1:0", "--listen", "127.0.0.1:0",
		}
		if at := slices.Index(args, flags[0]); at >= 0 && want != "twice" {
			args[at+1] = flags[1]
		} else {
			args = append(args, flags...)
		}
		o := hushdex(t, args...)
		if o.code != 2 || !strings.Contains(o.stderr, want) {
			t.Errorf("%q: %+v", flags, o)
		}
	}
}
