package bench

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/synth"
)

// playStream has the standard stream play from now on, unless the options leave it out. It goes on
// between runs, since each start would release an advertisement early and so raise the rate.
func (r *rig) playStream() {
	if r.Idle || r.stopStream != nil {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	var playing sync.WaitGroup
	playing.Go(func() { r.streamEnded.Store(r.chains.Play(ctx, r.world.Stream, synth.StandardRate) == nil) })
	r.stopStream = func() { cancel(); playing.Wait() }
}

// endStream stops the stream and waits until what it released is acknowledged.
func (r *rig) endStream(ctx context.Context) error {
	if r.stopStream == nil {
		return nil
	}
	r.stopStream()
	r.stopStream = nil
	return r.watched(ctx, func(ctx context.Context) error { return r.chains.Wait(ctx, r.chains.Released(r.world.Stream)) })
}

// overdue returns how many of the stream's hashes should be acknowledged by now, and are not.
func (r *rig) overdue() uint64 { return r.chains.Overdue(synth.StandardRate) }

// catchUp waits until nothing is overdue, so that a run does not pay for the one before.
func (r *rig) catchUp(ctx context.Context) error {
	return r.watched(ctx, func(ctx context.Context) error {
		for r.overdue() > 0 {
			if err := sleep(ctx, 50*time.Millisecond); err != nil {
				return fmt.Errorf("wait for the stream to be acknowledged: %w", err)
			}
		}
		if r.streamEnded.Load() {
			return errors.New("the stream of advertisements has run out: start from an empty folder")
		}
		return nil
	})
}

// stream charges for the hashes that were really offered, which a large advertisement at either end moves by a tenth.
func stream(ctx context.Context, r *rig) (float64, error) {
	if r.Idle {
		return 0, errors.New("--idle leaves nothing to measure")
	}
	if err := r.startLoaded(ctx, synth.Config{}); err != nil {
		return 0, err
	}
	length, before := r.lasting(2*time.Minute, 30*time.Second), r.chains.Stats()
	var overdue uint64
	used, err := r.measure(func() error {
		defer r.profile(ctx, length)()
		r.playStream()
		err := sleep(ctx, length)
		overdue = r.overdue()
		return errors.Join(err, r.endStream(ctx))
	})
	if err != nil {
		return 0, err
	}
	stats := r.chains.Stats().Since(before)
	seconds := float64(stats.Offered) / synth.StandardRate
	r.report["stream_offered"], r.report["stream_overdue"], r.report["advertisements"] = stats.Offered, overdue, len(stats.Acks)
	r.note("acknowledge_p50_seconds", stats.Delay(0.5).Seconds())
	r.note("acknowledge_max_seconds", stats.Delay(1).Seconds())
	r.note("bytes_written_per_hash", float64(used.total().Written)/float64(stats.Offered))
	if err := r.describeUse(used); err != nil {
		return 0, err
	}
	r.report["cores_used"] = used.cpuByRole(seconds)
	return used.total().CPU.Seconds() / seconds, r.sample(ctx)
}
