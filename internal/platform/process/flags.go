package process

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/pflag"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/platform/redact"
)

// defaultPorts gives each role a public port, and the next for the mesh, so that one of each fits on a machine.
var defaultPorts = map[auth.Role]int{auth.Node: 7400, auth.Ingest: 7410, auth.Catalog: 7420}

// Names go into logs, metrics and file names.
var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// Flags are the settings that every role has.
type Flags struct {
	role auth.Role

	name, dir, credentials string
	mesh, listen           string
	advertise, url         string
	catalog                []string
	tlsCert, tlsKey        string
	pprof                  string
	verbose                bool
}

// AddFlags adds the flags of a role to set.
func AddFlags(set *pflag.FlagSet, role auth.Role) *Flags {
	return AddFlagsAt(set, role, defaultPorts[role])
}

// AddFlagsAt is AddFlags with another default for the public port.
func AddFlagsAt(set *pflag.FlagSet, role auth.Role, port int) *Flags {
	f := &Flags{role: role}
	loopback := func(offset int) string { return "127.0.0.1:" + strconv.Itoa(port+offset) }
	set.StringVar(&f.name, "name", "", "this process's `name`, unique in the cluster and kept across restarts (required)")
	set.StringVar(&f.dir, "dir", "", "`folder` for this process's data (required)")
	set.StringVar(&f.credentials, "credentials", "", "`folder` that holds the subfolder "+string(role)+" made by 'hushdex credentials' (required)")
	set.StringSliceVar(&f.catalog, "catalog", nil, "mesh `addresses` of the catalog's members, with commas between (required)")
	set.StringVar(&f.mesh, "mesh", loopback(1), "`host:port` to listen on for the cluster's other processes")
	set.StringVar(&f.listen, "listen", loopback(0), "`host:port` to serve HTTP on")
	set.StringVar(&f.advertise, "advertise", "", "`host` by which others reach this machine; add :port if the mesh port is forwarded")
	set.StringVar(&f.url, "url", "", "`URL` by which clients reach --listen, if not the advertised host and that port")
	set.StringVar(&f.tlsCert, "tls-cert", "", "PEM certificate `file`: serve HTTPS on --listen; read again when it changes, and on SIGHUP")
	set.StringVar(&f.tlsKey, "tls-key", "", "PEM key `file` for --tls-cert")
	set.StringVar(&f.pprof, "pprof", "", "`host:port` to serve Go profiles on, without authentication")
	set.BoolVar(&f.verbose, "verbose", false, "log debugging detail too")
	return f
}

func (f *Flags) check() error {
	switch {
	case f.name == "" || f.dir == "" || f.credentials == "" || len(f.catalog) == 0:
		return errors.New("--name, --dir, --credentials and --catalog are required")
	case !validName.MatchString(f.name):
		return fmt.Errorf("--name %q: use up to 63 letters, digits, dots, hyphens and underscores", f.name)
	case strings.Contains(f.advertise, "/"):
		return fmt.Errorf("--advertise %q: want a host; a URL goes in --url", f.advertise)
	case (f.tlsCert == "") != (f.tlsKey == ""):
		return errors.New("--tls-cert and --tls-key go together")
	}
	if u, err := url.Parse(f.url); f.url != "" && (err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https") {
		return fmt.Errorf("--url %q: want http://HOST[:PORT] or https://HOST[:PORT]", redact.Malformed(f.url))
	}
	return cmp.Or(
		checkListener("mesh", f.mesh, f.advertise != ""),
		checkListener("listen", f.listen, f.advertise != "" || f.url != ""),
		checkListener("pprof", cmp.Or(f.pprof, ":0"), true),
		f.checkAdvertised(),
		checkApart("mesh", f.mesh, "listen", f.listen),
		checkApart("mesh", f.mesh, "pprof", f.pprof),
		checkApart("listen", f.listen, "pprof", f.pprof),
	)
}

// publicURL returns --url without any user or password, since every reader is told it. It is empty if that flag is.
func (f *Flags) publicURL() string {
	text := f.url
	if u, err := url.Parse(text); err == nil && u.User != nil {
		u.User = nil
		text = u.String()
	}
	return strings.TrimRight(text, "/")
}

// checkApart refuses two listeners that could not both start, as far as that shows without a name server.
func checkApart(flag, addr, otherFlag, other string) error {
	host, port := splitListener(addr)
	otherHost, otherPort := splitListener(other)
	if port != 0 && port == otherPort && (host == otherHost || IsEveryAddress(addr) || IsEveryAddress(other)) {
		return fmt.Errorf("--%s %s and --%s %s take the same port: give each its own", flag, addr, otherFlag, other)
	}
	return nil
}

// splitListener gives port 0 if the system is to choose it, or if addr has a mistake, which checkListener reports.
func splitListener(addr string) (host string, port int) {
	host, service, _ := net.SplitHostPort(addr)
	port, _ = net.LookupPort("tcp", service)
	if host == "localhost" {
		host = "127.0.0.1"
	}
	return host, port
}

// checkAdvertised checks the mesh address that the process will give to others, unless the system is to choose its port.
func (f *Flags) checkAdvertised() error {
	addr := f.advertise
	if _, _, err := net.SplitHostPort(addr); err != nil { // no port
		host, service, _ := net.SplitHostPort(f.mesh) // checkListener reports a mistake in it
		port, _ := net.LookupPort("tcp", service)
		if port == 0 {
			return nil
		}
		addr = net.JoinHostPort(cmp.Or(strings.Trim(f.advertise, "[]"), host), strconv.Itoa(port))
	}
	if err := CheckAddress(addr); err != nil {
		return fmt.Errorf("--advertise: %w", err)
	}
	if f.role == auth.Catalog && !slices.Contains(f.catalog, addr) {
		return fmt.Errorf("this member's address %s is not among the members %v: check --catalog, --advertise and --mesh", addr, f.catalog)
	}
	return nil
}

// checkListener takes whether others know how to reach the listener without its own address.
func checkListener(flag, addr string, named bool) error {
	err := CheckAddress(addr)
	if err == nil && !named && IsEveryAddress(addr) {
		err = errEveryAddress(addr)
	}
	if err != nil {
		return fmt.Errorf("--%s: %w", flag, err)
	}
	return nil
}

func errEveryAddress(addr string) error {
	return fmt.Errorf("%s is every address of this machine: name the one that others use with --advertise", addr)
}

// parseMembers checks the value of --catalog.
func parseMembers(list []string) ([]loop.Addr, error) {
	var members []loop.Addr
	for _, addr := range list {
		if host, port, err := net.SplitHostPort(addr); err != nil || host == "" || port == "" {
			return nil, fmt.Errorf("--catalog: %q is not host:port", addr)
		}
		if slices.Contains(members, loop.Addr(addr)) {
			return nil, fmt.Errorf("--catalog lists %s twice", addr)
		}
		members = append(members, loop.Addr(addr))
	}
	return members, nil
}

// advertised returns the host:port by which others reach a listener, which was asked to listen on the given address.
func advertised(host, asked string, listener net.Listener) (string, error) {
	bound := listener.Addr().(*net.TCPAddr)
	if host == "" {
		if bound.IP.IsUnspecified() {
			return "", errEveryAddress(asked)
		}
		host, _, _ = net.SplitHostPort(asked) // it has been listened on
	}
	return net.JoinHostPort(host, strconv.Itoa(bound.Port)), nil
}
