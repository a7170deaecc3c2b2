package process

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/spf13/pflag"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/cli"
)

// What an operator's command reads in a folder made by `hushdex up`.
const (
	// ClusterFile is there while the cluster serves.
	ClusterFile = "cluster.json"
	// MembersFile is a JSON list of the members' mesh addresses. It is there while they
	// run, since a cluster that does not serve yet may be waiting for its operator.
	MembersFile = "members.json"
	// CredentialsFolder holds every role's credential.
	CredentialsFolder = "credentials"
)

// AdminFlags say which cluster an operator's command is for.
type AdminFlags struct {
	Dir         string
	Credentials string
	Catalog     []string
}

// AddAdminFlags adds the flags of an operator's command to set.
func AddAdminFlags(set *pflag.FlagSet) *AdminFlags {
	f := new(AdminFlags)
	set.StringVar(&f.Dir, "dir", "", "`folder` of a cluster started by 'hushdex up'")
	set.StringSliceVar(&f.Catalog, "catalog", nil, "mesh `addresses` of the catalog's members, with commas between")
	set.StringVar(&f.Credentials, "credentials", "", "`folder` that holds the subfolder admin made by 'hushdex credentials'")
	cli.TakeFromEnvironment(set, "dir", "catalog", "credentials")
	return f
}

// Connect returns an endpoint with the admin credential, for the caller to Run.
func (f AdminFlags) Connect() (*Endpoint, error) {
	switch {
	case f.Dir != "" && f.Credentials == "" && len(f.Catalog) == 0:
		data, err := os.ReadFile(filepath.Join(f.Dir, MembersFile))
		if err != nil {
			return nil, fmt.Errorf("no cluster is running in %s: %w", f.Dir, err)
		}
		if err := json.Unmarshal(data, &f.Catalog); err != nil || len(f.Catalog) == 0 {
			return nil, fmt.Errorf("%s is damaged: `hushdex up` writes it again", filepath.Join(f.Dir, MembersFile))
		}
		f.Credentials = filepath.Join(f.Dir, CredentialsFolder)
	case f.Dir != "" || f.Credentials == "" || len(f.Catalog) == 0:
		return nil, errors.New("name the cluster with either --dir, or --catalog and --credentials")
	}
	return newEndpoint(auth.Admin, f.Credentials, f.Catalog, slog.New(slog.DiscardHandler), nil)
}

// OrdersFile returns where the operator's commands keep the cluster's present keys and policy: with the admin credential, to be guarded like it.
func (f AdminFlags) OrdersFile() string {
	return filepath.Join(f.CredentialsDir(), string(auth.Admin), "orders")
}

// CredentialsDir returns the folder above the admin credential.
func (f AdminFlags) CredentialsDir() string {
	return cmp.Or(f.Credentials, filepath.Join(f.Dir, CredentialsFolder))
}

// Explain adds to err why a connection last failed, if one has. An operator's command keeps no log to tell of that.
func (e *Endpoint) Explain(err error) error {
	if cause := e.mesh.LastFailure(); cause != nil {
		return fmt.Errorf("%w: %w", err, cause)
	}
	return err
}
