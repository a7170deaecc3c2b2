package mesh

import (
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"slices"
	"strings"

	"github.com/hushdex/hushdex/internal/platform/auth"
)

const (
	// version names the framing. Peers that share no version fail the handshake.
	version = "hushdex-mesh/10"
	// lookupsVersion names a connection that carries HTTP in place of messages, for lookups between nodes and fronts.
	lookupsVersion = version + "/lookups"
	// trustPrefix and a set's ID make a protocol that is offered and never spoken.
	trustPrefix = "hushdex-trusts/"
	// serverName is in every certificate, so that a credential works on any host.
	serverName = "hushdex"
)

// Roles lists every role that has a credential.
var Roles = []auth.Role{auth.Catalog, auth.Ingest, auth.Node, auth.Admin}

// A Credential proves one role to the other processes of one cluster. While the cluster's credentials
// are being replaced it holds two sets, and each connection uses the newest that both ends trust.
type Credential struct {
	tls  *tls.Config
	sets sets
}

// LoadCredential reads a role's credential from dir/ROLE.
func LoadCredential(dir string, role auth.Role) (*Credential, error) {
	all, err := readSets(dir, role)
	if err != nil {
		return nil, err
	}
	c, trusted := &Credential{sets: all}, x509.NewCertPool()
	var pairs []tls.Certificate
	for _, s := range slices.Backward(all.trusted()) {
		trusted.AddCert(s.authority)
		pairs = append(pairs, s.pair)
	}
	c.tls = &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		NextProtos:                  c.offer(version, lookupsVersion),
		Certificates:                pairs,
		GetCertificate:              c.certificateFor,
		ServerName:                  serverName,
		RootCAs:                     trusted,
		ClientCAs:                   trusted,
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if !strings.HasPrefix(state.NegotiatedProtocol, version) { // TLS lets a peer offer none
				return errors.New("the peer does not speak " + version)
			}
			return nil
		},
	}
	return c, nil
}

// offer adds the trusted sets to a list of protocols. TLS tells a client which authorities its server trusts, and this tells the server.
func (c *Credential) offer(protocols ...string) []string {
	for _, id := range c.Trusted() {
		protocols = append(protocols, trustPrefix+string(id))
	}
	return protocols
}

// certificateFor notes which sets a client trusts, and returns the certificate of the newest that this end has too.
func (c *Credential) certificateFor(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	var offered []auth.SetID
	for _, protocol := range hello.SupportedProtos {
		if id, found := strings.CutPrefix(protocol, trustPrefix); found {
			offered = append(offered, auth.SetID(id))
		}
	}
	if s, ours := hello.Conn.(*socket); ours {
		s.peerTrusts = offered
	}
	for _, s := range slices.Backward(c.sets.trusted()) {
		if slices.Contains(offered, s.id()) {
			return &s.pair, nil
		}
	}
	return &c.tls.Certificates[0], nil // which the client refuses, and says why
}

// Sets returns all that the credential holds, retired ones included, oldest first.
func (c *Credential) Sets() []auth.SetID { return c.sets.ids() }

// Trusted returns the sets whose holders this process talks to, oldest first.
func (c *Credential) Trusted() []auth.SetID { return c.sets.trusted().ids() }

// TLS returns the configuration for either end of a connection.
func (c *Credential) TLS() *tls.Config { return c.tls }

// LookupTLS returns the configuration for asking a node for lookups.
func (c *Credential) LookupTLS() *tls.Config {
	config := c.tls.Clone()
	config.NextProtos = c.offer(lookupsVersion)
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if roleOf(state.PeerCertificates[0]) != auth.Node {
			return errors.New("the peer is not a node")
		}
		return c.tls.VerifyConnection(state)
	}
	return config
}

// PeerRole returns the role that the other end proved in a finished handshake.
func PeerRole(conn *tls.Conn) auth.Role { return roleOf(conn.ConnectionState().PeerCertificates[0]) }

func roleOf(leaf *x509.Certificate) auth.Role { return auth.Role(leaf.Subject.CommonName) }

// Secrets derives a secret for one purpose from each set, retired ones included. All holders of this role's credential get the same, and no other role can.
func (c *Credential) Secrets(purpose string) (auth.Secrets, error) {
	secrets := auth.Secrets{}
	for _, s := range c.sets {
		private, err := x509.MarshalPKCS8PrivateKey(s.pair.PrivateKey)
		if err != nil {
			return nil, err
		}
		secret, err := hkdf.Key(sha256.New, private, nil, purpose, 32)
		if err != nil {
			return nil, err
		}
		secrets[s.id()] = [32]byte(secret)
	}
	return secrets, nil
}

// Current returns the set that new keys are derived from. It is the oldest that is trusted, since every running process has that one.
func (c *Credential) Current() auth.SetID { return c.Trusted()[0] }
