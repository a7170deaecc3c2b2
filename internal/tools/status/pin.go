package status

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/proto/control"
)

const (
	pinTimeout = time.Second
	pinTries   = 3
)

// Pin asks a node for the index's pin, with its name. The catalog has neither the key nor the index's size.
func Pin(ctx context.Context, cluster control.Status) (ohttp.Pin, error) {
	err, tries := errors.New("none is serving"), 0
	for _, n := range cluster.Nodes {
		if !n.Up || !n.Leased || !n.Complete || n.Group == 0 || tries == pinTries {
			continue
		}
		tries++
		var pin ohttp.Pin
		var offer ohttp.Offer
		asking, cancel := context.WithTimeout(ctx, pinTimeout)
		pin, offer, err = ohttp.FetchPin(asking, fetcher.Transport, n.URL+ohttp.GatewayPath)
		cancel()
		if pin.Name = offer.From.Name(); err == nil && cluster.Name != "" && pin.Name != cluster.Name {
			err = fmt.Errorf("the URL of %s leads to another index", n.Name)
		} else if err == nil && pin.Key.ID != cluster.Map.OHTTP.Offered().ID {
			err = fmt.Errorf("%s still offers key %d", n.Name, pin.Key.ID)
		}
		if err == nil {
			pin.PrefixBits = max(pin.PrefixBits, cluster.Map.OHTTP.PlannedBits) // the node may be a moment behind
			return pin, nil
		}
	}
	return ohttp.Pin{}, fmt.Errorf("no node gave the pin: %w", err)
}

// pinCapacity says at what size of index a pin stops working.
func pinCapacity(bits uint8) string {
	return message.NewPrinter(language.English).Sprintf("about %.0f hashes", math.Ldexp(ohttp.PinCapacity, int(bits)))
}

// unsizedPin warns whoever copies a pin that was not sized for more than the index holds.
func unsizedPin(text string, cluster control.Status) string {
	if pin, err := ohttp.ParsePin(text); err == nil && (pin.PrefixBits == 0 || pin.PrefixBits > cluster.Map.OHTTP.PlannedBits) {
		return "It is for the index's present size, and fails at " + pinCapacity(pin.PrefixBits) + ". Run `hushdex key size HASHES` before you publish one."
	}
	return ""
}

// outgrownCap tells of a pin that is longer than readers without one will go.
func outgrownCap(text string) (notices []string) {
	pin, err := ohttp.ParsePin(text)
	if err != nil || pin.PrefixBits <= client.DefaultMaxPrefixBits {
		return nil
	}
	return []string{fmt.Sprintf("at the size that the pin is for, readers without it get answers %.0f times as large, since they cap prefixes at %d bits: "+
		"give them the pin, or have them set --max-prefix-bits %d", math.Exp2(float64(pin.PrefixBits-client.DefaultMaxPrefixBits)), client.DefaultMaxPrefixBits, pin.PrefixBits)}
}
