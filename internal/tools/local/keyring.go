package local

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/mesh"
	"github.com/hushdex/hushdex/internal/tools/admin"
)

// Keyring returns the private keys of Oblivious HTTP as the operator can get them: from a backup and the node credential.
func (c *Cluster) Keyring(ctx context.Context) (*ohttp.Keyring, error) {
	file := c.path("keys.backup")
	defer os.Remove(file)
	backup := exec.CommandContext(ctx, c.options.Binary, "catalog", "backup", file, "--credentials", c.Credentials(), "--catalog", strings.Join(c.Catalog(), ","))
	if output, err := backup.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%w: %s", err, output)
	}
	orders, err := admin.ReadOrders(file)
	if err != nil {
		return nil, err
	}
	keys, err := orders.Keys()
	if err != nil {
		return nil, err
	}
	credential, err := mesh.LoadCredential(c.Credentials(), auth.Node)
	if err != nil {
		return nil, err
	}
	secrets, err := credential.Secrets(ohttp.SecretPurpose)
	if err != nil {
		return nil, err
	}
	return ohttp.NewKeyring(secrets, keys)
}
