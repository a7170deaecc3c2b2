package status

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/proto/control"
)

const (
	pinTimeout = time.Second
	pinTries   = 3
)

// Pin asks a node for the index's pin. The catalog has neither the key nor the index's size.
func Pin(ctx context.Context, cluster control.Status) (string, error) {
	err, tries := errors.New("none is serving"), 0
	for _, n := range cluster.Nodes {
		if !n.Up || !n.Leased || !n.Complete || n.Group == 0 || tries == pinTries {
			continue
		}
		tries++
		var pin ohttp.Pin
		asking, cancel := context.WithTimeout(ctx, pinTimeout)
		pin, _, err = ohttp.FetchPin(asking, http.DefaultTransport, n.URL+ohttp.GatewayPath)
		cancel()
		if err == nil && pin.Key.ID != cluster.Map.OHTTP.Offered().ID {
			err = fmt.Errorf("%s still offers key %d", n.Name, pin.Key.ID)
		}
		if err == nil {
			return pin.String(), nil
		}
	}
	return "", fmt.Errorf("no node gave the pin: %w", err)
}
