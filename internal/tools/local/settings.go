package local

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/mesh"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/platform/wal"
)

const (
	// DefaultNodes makes two groups, the fewest with which lookups are forwarded.
	DefaultNodes = 6
	// DefaultMembers is the smallest catalog that outlasts the loss of a member.
	DefaultMembers = 3

	settingsFile    = "up.json"
	settingsVersion = 1
)

// settings are what a folder remembers of the cluster in it.
type settings struct {
	Version   int          `json:"version"`
	Members   int          `json:"members"`
	Nodes     int          `json:"nodes"`
	Fronts    int          `json:"fronts,omitempty"`
	Format    index.Format `json:"format"`
	BasePort  int          `json:"base_port"`
	Archive   string       `json:"archive,omitempty"`
	Exporters int          `json:"exporters,omitempty"`
}

// Exists reports whether a cluster has been made in dir.
func Exists(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, settingsFile))
	return err == nil
}

// loadSettings returns the settings of the cluster in o.Dir, or of a new one.
func loadSettings(o Options) (settings, error) {
	path := filepath.Join(o.Dir, settingsFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		s := settings{settingsVersion, cmp.Or(o.Members, DefaultMembers), cmp.Or(o.Nodes, DefaultNodes), max(o.Fronts, 0), cmp.Or(o.Format, index.DefaultFormat), o.BasePort, o.Archive, max(o.Exporters, 0)}
		return s, s.check()
	} else if err != nil {
		return settings{}, err
	}
	s := settings{Members: DefaultMembers}
	if err := json.Unmarshal(data, &s); err != nil {
		return s, fmt.Errorf("%s: %w", path, err)
	}
	if s.Version != settingsVersion {
		return s, fmt.Errorf("%s has version %d, and this hushdex reads version %d", path, s.Version, settingsVersion)
	}
	s.Fronts, s.Archive = max(cmp.Or(o.Fronts, s.Fronts), 0), cmp.Or(o.Archive, s.Archive)
	s.Exporters = max(cmp.Or(o.Exporters, s.Exporters), 0)
	return s, errors.Join(
		s.check(),
		agree(o.Dir, "--members", s.Members, o.Members),
		agree(o.Dir, "--nodes", s.Nodes, o.Nodes),
		agree(o.Dir, "--format", s.Format, o.Format),
		agree(o.Dir, "--base-port", s.BasePort, o.BasePort),
	)
}

func agree[T comparable](dir, flag string, has, asked T) error {
	if cmp.Or(asked, has) != has {
		return fmt.Errorf("the cluster in %s has %s %v, not %v: leave the flag out, or use another folder", dir, flag, has, asked)
	}
	return nil
}

func (s settings) check() error {
	if s.Members != 3 && s.Members != 5 {
		return fmt.Errorf("--members %d: a catalog has 3 or 5", s.Members)
	}
	if s.Nodes < len(zones) || s.Nodes > maxNodes {
		return fmt.Errorf("--nodes %d: a cluster on one machine has %d to %d nodes", s.Nodes, len(zones), maxNodes)
	}
	if s.Fronts > maxFronts {
		return fmt.Errorf("--fronts %d: a cluster on one machine has at most %d", s.Fronts, maxFronts)
	}
	if s.BasePort < 0 || s.BasePort > 1<<16-s.ports() {
		return fmt.Errorf("--base-port %d: the cluster needs %d ports from there up, below 65536", s.BasePort, s.ports())
	}
	_, err := index.ParseFormat(string(s.Format))
	return err
}

// ensureCredentials makes all the credentials or none, unless dir has them.
func ensureCredentials(dir string) error {
	path := filepath.Join(dir, process.CredentialsFolder)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	draft, err := os.MkdirTemp(dir, process.CredentialsFolder)
	if err != nil {
		return err
	}
	defer os.RemoveAll(draft)
	if err := mesh.CreateCredentials(draft); err != nil {
		return err
	}
	return rename(draft, path)
}

// writeJSON replaces a file atomically.
func writeJSON(path string, v any) error {
	f, err := os.Create(path + ".new")
	if err != nil {
		return err
	}
	out := json.NewEncoder(f)
	out.SetIndent("", "  ")
	if err := errors.Join(out.Encode(v), f.Sync(), f.Close()); err != nil {
		return err
	}
	return rename(f.Name(), path)
}

// rename outlasts a power cut.
func rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return wal.SyncDir(vfs.Default, filepath.Dir(to))
}
