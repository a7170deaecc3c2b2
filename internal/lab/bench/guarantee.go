package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"time"

	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/synth"
)

const (
	// The gateway asks for floorShare of the held rate, and the apps for floodMultiple of it, from floodAddresses.
	floorShare, floodMultiple = 0.2, 3
	floodAddresses            = 250
)

// guarantee returns the p99 of a gateway beside a flood of apps. For comparison, it then runs the same without a key.
func guarantee(ctx context.Context, r *rig) (value float64, err error) {
	parts, err := r.chosen("key", "no-key")
	if err != nil {
		return 0, err
	}
	if err := r.startLoaded(ctx, synth.Config{}); err != nil {
		return 0, err
	}
	held, err := r.heldRate(ctx)
	if err != nil {
		return 0, err
	}
	r.disconnect()
	r.newReader = func() (load.Reader, error) {
		o := r.readerOptions(1)
		o.AppAddresses = floodAddresses
		return load.NewReader(o)
	}
	for i, part := range parts {
		if err := r.section(part, func() error {
			p99, err := r.besideFlood(ctx, held, part == "key")
			if i == 0 {
				value = p99
			}
			return err
		}); err != nil {
			return 0, err
		}
	}
	return value, nil
}

// besideFlood has one gateway ask for its floor from before the flood begins, and returns its worst p99 in ms.
func (r *rig) besideFlood(ctx context.Context, held float64, keyed bool) (_ float64, err error) {
	o, floor := r.readerOptions(0), floorShare*held
	if o.Gateways, o.Token = 1, ""; keyed {
		if o.Token, err = r.addReader(ctx, int(floor)); err != nil {
			return 0, err
		}
	}
	gateway, err := load.NewReader(o)
	if err != nil {
		return 0, err
	}
	defer gateway.Close()
	if err := errors.Join(gateway.Ready(ctx), r.warm(ctx, held/4)); err != nil {
		return 0, err
	}
	r.lookUp(ctx, gateway, load.Plan{Rate: floor, Duration: warmUp}, synth.MixOptions{})
	length := r.lasting(3*window, window)
	defer r.profile(ctx, length)()
	var own *load.Result
	// An app awaits one answer at a time, so the servers' own speed bounds the flood. A backlog in the lab would only delay the gateway.
	floodPlan := load.Plan{Rate: floodMultiple * held, Duration: length + 2*time.Second, InFlight: cmp.Or(r.Apps, load.StandardApps)}
	ownPlan := load.Plan{Rate: floor, Duration: length}
	flood, err := r.run(ctx, floodPlan, synth.MixOptions{}, func(context.Context) error {
		own = r.lookUp(ctx, gateway, ownPlan, synth.MixOptions{})
		return own.FirstWrong
	})
	if err != nil {
		return 0, err
	}
	p99 := load.Milliseconds(load.WorstP99(own.Windows))
	flood.conditions.Lagging = max(flood.conditions.Lagging, round(own.LaggingShare(ownPlan)))
	r.report["gateway"], r.report["flood"], r.report["conditions"] = own, flood.Result, flood.conditions
	if _, why := flood.conditions.void(); why != "" {
		r.report["void"] = why
	}
	r.note("flood_sent_share", 1-float64(flood.Total.Unsent)/float64(flood.Total.Offered))
	r.note("p99_ms", p99)
	r.note("refused_percent", 100*float64(own.Total.Unanswered())/float64(own.Total.Offered))
	return p99, nil
}

// addReader returns the token of a new key.
func (r *rig) addReader(ctx context.Context, floor int) (token string, _ error) {
	if r.index.cluster == nil {
		return "", errors.New("only the lab's own cluster can be given a reader's key")
	}
	name := fmt.Sprint("lab-", time.Now().UnixMilli())
	var problem strings.Builder
	add := exec.CommandContext(ctx, r.index.binary, "reader", "add", name, "--floor", fmt.Sprint(floor), "--dir", r.index.cluster.Dir)
	add.Stderr = &problem
	output, err := add.Output()
	if err != nil {
		return "", fmt.Errorf("giving a reader a key: %w: %s", err, &problem)
	}
	lines := strings.Split(strings.TrimSpace(string(output)), "\n")
	return lines[len(lines)-1], nil
}
