package admission

import (
	"slices"
	"testing"
	"time"
)

func TestRoomFollowsTheQueueOneStepAtATime(t *testing.T) {
	var room Room
	now := opening
	// period has a request arrive every millisecond and wait so long, and returns the rooms that were granted.
	period := func(wait time.Duration) (granted []int) {
		for range 500 {
			now = now.Add(ms)
			room.Waited(wait, now)
			granted = append(granted, room.Requests())
		}
		return slices.Compact(granted)
	}
	for _, step := range []struct {
		wait time.Duration
		want []int
	}{{0, []int{4}}, {ms, []int{4}}, {10 * ms, []int{4, 2, 1}}, {ms, []int{1}}, {ms / 10, []int{1, 2, 4}}} {
		if got := period(step.wait); !slices.Equal(got, step.want) {
			t.Errorf("with waits of %v the room was %v, want %v", step.wait, got, step.want)
		}
	}
}

func TestRoomShrinksAtOnceUnderALongQueue(t *testing.T) {
	var room Room
	room.Waited(0, opening)
	for i := range time.Duration(50) {
		room.Waited(10*ms, opening.Add(i*ms)) //nolint:durationcheck // it is a count
	}
	if room.Requests() != 1 {
		t.Errorf("after half a period with ten requests waiting, the room is %d", room.Requests())
	}
}

// keepBusy keeps every slot reading for some seconds, and returns the reads of the last and the slowest of those.
// Each read takes the disk's time after those before it, and then a delay.
func keepBusy(d *Depth, now *time.Time, each, delay time.Duration) (reads int, slowest time.Duration) {
	type read struct{ began, done time.Time }
	var underWay []read
	free, end := *now, now.Add(20*time.Second)
	for now.Before(end) || len(underWay) > 0 {
		for len(underWay) < d.Slots() && now.Before(end) {
			if free.Before(*now) {
				free = *now
			}
			free = free.Add(each)
			underWay = append(underWay, read{*now, free.Add(delay)})
		}
		*now = underWay[0].done
		took := now.Sub(underWay[0].began)
		d.Read(took, len(underWay), *now)
		if underWay = underWay[1:]; now.Before(end) && end.Sub(*now) <= time.Second {
			reads, slowest = reads+1, max(slowest, took)
		}
	}
	return reads, slowest
}

func TestDepthKeepsADiskBusyAndItsReadsQuick(t *testing.T) {
	var depth Depth
	now := opening
	for _, disk := range []struct {
		each, delay, slowest time.Duration
		reads                int
	}{
		{100 * time.Microsecond, 0, 3 * slowRead, 9000},
		{ms, 0, 3 * slowRead, 900},
		{20 * ms, 0, 320 * ms, 45},
		{100 * time.Microsecond, 0, 3 * slowRead, 9000}, // it has recovered
		{ms, 30 * ms, 60 * ms, 500},                     // it is far away
	} {
		reads, slowest := keepBusy(&depth, &now, disk.each, disk.delay)
		if reads < disk.reads || slowest > disk.slowest {
			t.Errorf("%+v: %d reads a second, and the slowest took %v", disk, reads, slowest)
		}
	}
}

func TestManyCoresGetMoreReadsOnlyWhileTheyUseThem(t *testing.T) {
	d, now := Depth{coreCount: 8}, time.Unix(1, 0)
	for _, busy := range []bool{false, true, false} {
		want := maxReads
		for range 20 {
			underWay := 1
			if now = now.Add(period); busy {
				underWay, want = d.Slots(), 8*maxReads
			}
			d.Read(time.Millisecond, underWay, now)
		}
		if d.Slots() != want {
			t.Errorf("busy %t: it has %d slots, not %d", busy, d.Slots(), want)
		}
	}
}

func TestAfterALullOnlyAQuickDiskGetsAllItsSlotsAtOnce(t *testing.T) {
	for each, want := range map[time.Duration]int{2 * time.Microsecond: 16 * maxReads, 2 * ms: maxReads + int(slowRead/(2*ms))} {
		d := Depth{coreCount: 16, since: opening}
		began := slices.Repeat([]time.Time{opening}, d.Slots())
		for now := opening.Add(each); now.Sub(opening) < Timely; now = now.Add(each) {
			d.Read(now.Sub(began[0]), len(began), now)
			for began = began[1:]; len(began) < d.Slots(); {
				began = append(began, now)
			}
		}
		if d.Slots() != want {
			t.Errorf("a disk that takes %v for a read has %d slots, want %d", each, d.Slots(), want)
		}
	}
}

// The last reads of a burst end with few under way, but have waited behind all the others.
func TestAQueueThatDrainsDoesNotPassForADistantDisk(t *testing.T) {
	const each = 2 * time.Millisecond
	var d Depth
	now := time.Unix(1_800_000_000, 0)
	for burst := range 200 {
		reads := d.Slots()
		for i := range reads {
			now = now.Add(each)
			d.Read(time.Duration(i+1)*each, reads-i, now)
		}
		if burst > 20 && time.Duration(d.Slots())*each > 3*slowRead {
			t.Fatalf("after %d bursts, a disk that takes %v for each read has %d slots", burst, each, d.Slots())
		}
	}
}
