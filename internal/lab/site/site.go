package site

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"github.com/hushdex/hushdex/internal/platform/mesh"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/tools/local"
)

// A role is what one process on a host does. Each has ports of its own, so a host may have several.
type role string

const (
	catalog   role = "catalog"
	worker    role = "ingest"
	node      role = "node"
	front     role = "front"
	relay     role = "relay"
	providers role = "providers"
)

// roles is in the order of starting.
var roles = []role{catalog, worker, node, front, relay, providers}

// ports has each role's for HTTP. The next is for the mesh, and the one after for profiles, on loopback.
var ports = map[role]int{relay: 7380, node: 7400, worker: 7410, catalog: 7420, front: 7440, providers: 7500}

// A Site is all the machines, as one of them sees it.
type Site struct {
	// Host is this machine, as the lists name it.
	Host string
	// Keys is the folder that Init made. Data is for this machine's files, and Out for its logs and records.
	Keys, Data, Out string

	Catalog, Workers, Nodes, Fronts, Relays, Providers, Gateways, Apps Hosts
}

// Init makes the folder of credentials, and of the authority that signs each host's certificate.
func Init(keys string) error {
	s := Site{Keys: keys}
	if err := os.MkdirAll(s.credentials(), 0o700); err != nil {
		return err
	}
	if err := mesh.CreateCredentials(s.credentials()); err != nil {
		return err
	}
	return local.WriteAuthority(s.authority(), s.authorityKey())
}

func (s *Site) credentials() string  { return filepath.Join(s.Keys, process.CredentialsFolder) }
func (s *Site) authority() string    { return filepath.Join(s.Keys, "authority.crt") }
func (s *Site) authorityKey() string { return filepath.Join(s.Keys, "authority.key") }

// Open checks the site, makes its folders, and has this process and its children trust the hosts' certificates.
func (s *Site) Open() (err error) {
	if n := len(s.Catalog); n != 3 && n != 5 || len(s.Workers) == 0 || len(s.Nodes) < 3 || len(s.Providers) == 0 {
		return errors.New("a site needs 3 or 5 hosts in --catalog, at least 3 in --nodes, and some in --workers and --providers")
	}
	if !slices.Contains(slices.Concat(s.Catalog, s.Workers, s.Nodes, s.Fronts, s.Relays, s.Providers, s.Gateways, s.Apps), s.Host) {
		return fmt.Errorf("this machine, %s, is in no list: --host gives the name that the lists have for it", s.Host)
	}
	for _, dir := range []*string{&s.Keys, &s.Data, &s.Out} {
		if *dir, err = filepath.Abs(*dir); err != nil {
			return err
		}
	}
	if _, err := os.Stat(s.authority()); err != nil {
		return fmt.Errorf("--keys must name a copy of the folder that 'site init' made: %w", err)
	}
	return errors.Join(os.MkdirAll(s.Data, 0o700), os.MkdirAll(s.Out, 0o700), os.Setenv("SSL_CERT_FILE", s.authority()))
}

func (s *Site) hosts(r role) Hosts {
	return map[role]Hosts{catalog: s.Catalog, worker: s.Workers, node: s.Nodes, front: s.Fronts, relay: s.Relays, providers: s.Providers}[r]
}

func (s *Site) urls(r role) []string {
	if r == node || r == front || r == relay {
		return s.hosts(r).each("https://", ports[r])
	}
	return s.hosts(r).each("http://", ports[r])
}

// addresses returns where this host's processes listen for everyone, and for this host alone.
func (s *Site) addresses() (everywhere, loopback string) {
	if address, err := netip.ParseAddr(s.Host); err == nil && address.IsLoopback() {
		return s.Host, s.Host // so that one machine can play many
	}
	return "0.0.0.0", "127.0.0.1"
}

// public returns where apps and relays go.
func (s *Site) public() []string {
	if len(s.Fronts) > 0 {
		return s.urls(front)
	}
	return s.urls(node)
}

// AdminFlags returns what an operator's command needs to reach the cluster.
func (s *Site) AdminFlags() []string {
	members := Hosts(s.Catalog.each("", ports[catalog]+1))
	return []string{"--catalog", members.String(), "--credentials", s.credentials()}
}
