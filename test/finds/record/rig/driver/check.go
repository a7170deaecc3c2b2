package main

import (
	"bufio"
	"cmp"
	"container/heap"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"sort"
	"strings"
	"time"
)

// A chain's place is 2k once k advertisements show, and 2k+1 while the next shows in part. The checker gives each
// answer the earliest place that explains it, at or past all that was acknowledged or seen before the lookup began.

const never = math.MaxInt32

type stay struct{ c, from, to int } // a block is in context c at advertisements from to to-1

type rise struct {
	at    int64
	place int
}

type chain struct {
	ads     []*Event
	stays   map[int64][]*stay
	open    map[int]map[int64]*stay
	metas   map[int][]int
	exts    map[int][]*Event // by context, 0 for the provider. A removal is there too.
	floor   int
	rises   []rise // of the floor
	because *Event
	acked   int
	last    *Event // the newest status
	loose   []stay // from a superseded advertisement to the removal of its context
	hidden  []window

	mirrored bool
}

// A window is an order that began at t0 and had succeeded at t1.
type window struct {
	t0, t1 int64
	on     bool
}

// inForce says whether the order can have been off, and on, at some instant of e.
func inForce(ws []window, e *Event) (off, on bool) {
	state := false
	for _, w := range ws {
		if w.t1 <= e.T0 {
			state = w.on
		} else if w.t0 < e.T1 {
			on, off = on || w.on, off || !w.on
		}
	}
	return off || !state, on || state
}

func (c *chain) add(e *Event) {
	c.ads = append(c.ads, e)
	if e.Rm {
		for _, s := range c.open[e.C] {
			s.to = e.Seq
		}
		delete(c.open, e.C)
	}
	for _, b := range e.Blocks {
		if c.open[e.C] == nil {
			c.open[e.C] = map[int64]*stay{}
		}
		if c.open[e.C][b[0]] == nil {
			s := &stay{e.C, e.Seq, never}
			c.open[e.C][b[0]], c.stays[b[0]] = s, append(c.stays[b[0]], s)
		}
	}
	if e.Meta && c.open[e.C] != nil {
		c.metas[e.C] = append(c.metas[e.C], e.Seq)
	}
	if e.Ext != nil || e.Rm {
		c.exts[e.C] = append(c.exts[e.C], e)
	}
}

// mayForget says whether the advertisement that e asks about is 10,000 old, and in no context that has stayed since.
func (c *chain) mayForget(e *Event) bool {
	ad := c.ads[e.Seq-1]
	if e.Seq+10_000 > len(c.ads) || c.ads[e.Seq+10_000-1].T0 > e.T1 {
		return false
	}
	for _, s := range c.open[ad.C] {
		if s.from <= ad.Seq {
			return false
		}
	}
	return true
}

func (c *chain) extAt(context, k int) *Event {
	list := c.exts[context]
	if i := sort.Search(len(list), func(i int) bool { return list[i].Seq > k }); i > 0 && list[i-1].Ext != nil && list[i-1].Ext.Who >= 0 {
		return list[i-1]
	}
	return nil
}

// records gives a block's records, with entries as of k, and all else as of kr.
func (c *chain) records(p int, block int64, k, kr int) (list []Rec) {
	for _, s := range c.stays[block] {
		if s.from > k || s.to <= k {
			continue
		}
		metas, meta, addr := c.metas[s.c], 0, 0
		if i := sort.SearchInts(metas, kr+1); i > 0 {
			meta = metas[i-1]
		}
		if kr > 0 {
			addr = c.ads[kr-1].Addr
		}
		list = append(list, Rec{P: p, C: s.c, Who: p, Meta: meta, Addr: addr})
		own := c.extAt(s.c, kr)
		sets := []*Event{own}
		if own == nil || !own.Ext.Override {
			sets = append(sets, c.extAt(0, kr))
		}
		for _, x := range sets {
			if x != nil {
				list = append(list, Rec{P: p, C: s.c, Who: x.Ext.Who, Meta: map[bool]int{true: x.Seq, false: meta}[x.Ext.OwnMeta], Addr: x.Seq, Ext: true})
			}
		}
	}
	return list
}

type entryID struct {
	copy string
	p    int
	hash int64
}

type judge struct {
	chains  map[int]*chain
	denied  map[int64][]window
	having  map[int64][]int
	sizes   map[int64]int64
	shownAt map[entryID]int // the advertisement whose entry has shown
	copies  map[string]*localCopy
	barred  map[string][]window // by key
	calms   []*Event
	lastAck int64
	faults  map[string]int
	counts  map[string]int
	seed    int64
	began   int64
	show    int
	later   effects
}

type effect struct {
	at int64
	do func()
}
type effects []effect

func (h effects) Len() int           { return len(h) }
func (h effects) Less(i, j int) bool { return h[i].at < h[j].at }
func (h effects) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *effects) Push(x any)        { *h = append(*h, x.(effect)) }
func (h *effects) Pop() any          { x := (*h)[len(*h)-1]; *h = (*h)[:len(*h)-1]; return x }

func (j *judge) fault(kind string, e *Event, format string, args ...any) {
	if j.faults[kind]++; j.faults[kind] <= j.show {
		line, _ := json.Marshal(e)
		fmt.Printf("FAULT %s at %.3f-%.3f s: %.900s\n      %.900s\n", kind, float64(e.T0-j.began)/1e6, float64(e.T1-j.began)/1e6, fmt.Sprintf(format, args...), line)
	}
}

func (j *judge) raise(c *chain, place int, e *Event) {
	if place > c.floor {
		heap.Push(&j.later, effect{e.T1, func() {
			if place > c.floor {
				c.floor, c.because, c.rises = place, e, append(c.rises, rise{e.T1, place})
			}
		}})
	}
}

// same compares an answer with the truth. Extended providers that may be denied are optional.
func (j *judge) same(got map[Rec]int, want []Rec, e *Event, cut bool) bool {
	if e.Stock { // contexts of one instant, with metadata of then or later
		want = slices.DeleteFunc(want, func(r Rec) bool { return r.Ext })
		for r, n := range got {
			_, published := slices.BinarySearch(j.chains[r.P].metas[r.C], r.Meta)
			if n != 1 || !published || !slices.ContainsFunc(want, func(w Rec) bool { return w.C == r.C && w.Who == r.Who && w.Meta <= r.Meta }) {
				return false
			}
		}
		return len(want) == len(got)
	}
	contexts, newest, matched := map[int]bool{}, 0, 0
	if cut {
		for r := range got {
			contexts[r.C] = true
		}
	}
	for _, r := range want {
		newest = r.C
		if cut && !contexts[r.C] {
			continue
		}
		shown, hidden := true, false
		if r.Ext {
			shown, hidden = inForce(j.chains[r.Who].hidden, e)
		}
		if got[r] == 1 && shown {
			matched++
		} else if got[r] != 0 || !hidden {
			return false
		}
	}
	return matched == len(got) && (!cut || len(want) == 0 || contexts[newest])
}

func (j *judge) lookup(e *Event) {
	j.counts["lookups"]++
	if e.T1-e.T0 > 6500_000 {
		j.fault("past-timeout(R4)", e, "")
	}
	if j.served(e); e.Copy != "" {
		e = j.backdated(e)
	}
	j.admitted(e)
	allowed, denied := inForce(j.denied[e.H], e)
	switch e.Err {
	case "":
	case "denied":
		if j.counts["denied"]++; !denied {
			j.fault("denied-without-order(O13,O15)", e, "")
		}
		return
	case "overloaded", "unavailable", "no-gateway", "unauthorized":
		j.counts[e.Err]++
		return
	default:
		j.fault("error-"+e.Err+"(R2,R17)", e, "")
		return
	}
	if !allowed {
		j.fault("takedown-served(O13,O15)", e, "")
	}
	if e.Copy != "" {
		j.counts["answers-of-copies"]++
	}
	block := e.H >> blockShift
	by, more := map[int]map[Rec]int{}, map[int]bool{}
	for _, p := range j.having[block] {
		by[p] = map[Rec]int{}
	}
	for _, r := range e.Recs {
		if by[r.P] == nil || r.Who < 0 || r.Meta < 0 || r.Addr < 0 {
			j.fault("garbled-or-false(B5,C7)", e, "%v", r)
			return
		}
		more[r.P], r.More = more[r.P] || r.More, false
		by[r.P][r]++
	}
	for p, got := range by {
		c, id := j.chains[p], entryID{e.Copy, p, e.H}
		shown, hidden := inForce(c.hidden, e)
		if hidden && len(got) == 0 {
			continue
		} else if !shown {
			j.fault("hidden-provider-shown(I15,O15)", e, "provider %d", p)
			continue
		}
		// A gateway does not say that contexts were left out.
		cut := !e.All && (more[p] || block == crowdedBlock && strings.HasPrefix(e.Via, "gw"))
		if more[p] && (e.All || block != crowdedBlock) {
			j.counts["more-outside-crowd"]++
		}
		top := 2 * sort.Search(len(c.ads), func(i int) bool { return c.ads[i].T0 >= e.T1 })
		fits := func(place int, strict bool) (ok, entry bool) {
			k, got, records := place/2, got, c.records
			for _, s := range c.loose { // whatever such a context shows is allowed
				if inner := records; s.from <= k+place%2 && k < s.to {
					got = maps.Clone(got)
					maps.DeleteFunc(got, func(r Rec, _ int) bool { return r.C == s.c })
					records = func(p int, block int64, k, kr int) []Rec {
						return slices.DeleteFunc(inner(p, block, k, kr), func(r Rec) bool { return r.C == s.c })
					}
				}
			}
			if place%2 == 0 {
				return j.same(got, records(p, block, k, k), e, cut), false
			}
			if len(c.ads[k].Blocks) == 0 {
				return false, false
			}
			// The first piece brings the metadata and the addresses. An entry that has shown must stay.
			for v := range 2 {
				if (v == 1 || !strict || j.shownAt[id] != k+1) && j.same(got, records(p, block, k+v, k+1), e, cut) {
					return true, v == 1
				}
			}
			return false, false
		}
		floor := j.floorFor(c, e)
		place, ok, entry := floor, false, false
		for r := range got {
			if !e.Stock || 2*r.Meta > top {
				place = max(place, 2*max(r.Meta, r.Addr)-1)
			}
		}
		for ; place <= top; place++ {
			if ok, entry = fits(place, true); ok {
				break
			}
		}
		if ok && e.Stock && e.Text != "" { // a hidden error may have made it look newer
			continue
		} else if ok {
			if e.Copy != "" {
				j.raiseCopy(c, place, e)
			}
			if j.raise(c, place, e); entry {
				heap.Push(&j.later, effect{e.T1, func() { j.shownAt[id] = max(j.shownAt[id], place/2+1) }})
			}
			continue
		}
		kind, past := "no-such-state(C7,C8)", min(floor, top)
		for ; past >= max(0, floor-4000) && !ok; past-- {
			if ok, _ = fits(past, false); ok {
				kind = map[bool]string{true: "stale-after-ack(C1,C2,C6)", false: "went-back(C5,C8)"}[past < 2*c.acked]
			}
		}
		if e.Stock {
			kind = fmt.Sprint("stock-", kind, e.Text, map[bool]string{true: "-while-hiding"}[hidden])
		}
		if e.Copy != "" {
			kind = "copy-" + kind
		}
		because, _ := json.Marshal(c.because)
		k := min(floor/2, len(c.ads))
		j.fault(kind, e, "provider %d: acknowledged %d, floor %.1f, published %d, fits %.1f; want %.300v; floor from %.300s", p, c.acked, float64(floor)/2, top/2, float64(past+1)/2, fmt.Sprint(c.records(p, block, k, k)), because)
	}
}

func (j *judge) status(e *Event) {
	c := j.chains[e.P]
	j.counts["statuses"]++
	_, hidden := inForce(c.hidden, e)
	steady := !hidden
	if e.K == "state" {
		j.counts["state-"+e.Text]++
		// A mirror's chain goes on while its provider is denied.
		mayReject := c.mirrored && c.hidden != nil && c.hidden[0].t0 < e.T1 && strings.Contains(e.Err, "denied by the operator")
		if e.All != (e.Text == "acknowledged") || e.Text == "rejected" && !mayReject || e.Text == "skipped" {
			j.fault("state(I6)", e, "")
		}
		if !e.All {
			if e.Text == "unknown" && c.mayForget(e) {
				j.counts["forgotten"]++
			} else if steady && e.Seq <= c.acked && e.Text != "superseded" {
				j.fault("acknowledged-no-more(I5,I6)", e, "acknowledged %d", c.acked)
			}
			return
		}
	} else {
		if old := c.last; steady && old != nil {
			a, _ := time.Parse(time.RFC3339Nano, old.Text)
			b, _ := time.Parse(time.RFC3339Nano, e.Text)
			if e.Seq < c.acked {
				j.fault("last-advertisement-went-back(I5,I8)", e, "acknowledged %d", c.acked)
			} else if e.Seq > old.Seq && !b.After(a) || b.Before(a) {
				j.fault("last-time(I8)", e, "after %d at %s", old.Seq, old.Text)
			}
		}
	}
	j.raise(c, 2*e.Seq, e)
	heap.Push(&j.later, effect{e.T1, func() {
		if c.acked = max(c.acked, e.Seq); e.K == "status" && e.Seq == c.acked {
			c.last = e
		}
	}})
}

func (j *judge) audit(e *Event, memo map[int][][2]int64) {
	if e.Err != "" {
		j.fault("audit-failed(C11)", &Event{Via: e.Via, T0: e.T0, T1: e.T1, Err: e.Err}, "")
		return
	}
	copies, version := map[int64]int64{}, 0
	for _, c := range j.chains {
		version += c.acked
		for block, stays := range c.stays {
			for _, s := range stays {
				if s.from <= c.acked && c.acked < s.to {
					copies[block]++
				}
			}
		}
	}
	want := memo[version]
	if want == nil {
		want = make([][2]int64, 256)
		for block, n := range copies {
			for i := range j.sizes[block] {
				key := keyOf(multihashOf(j.seed, block<<blockShift+i))
				want[key[0]][0] += n
				want[key[0]][1] += n * int64(binary.BigEndian.Uint32(key[8:]))
			}
		}
		memo[version] = want
	}
	var wrong []string
	for i := range want {
		if j.counts["audited-entries"] += int(e.Sums[i][0]); want[i] != e.Sums[i] {
			wrong = append(wrong, fmt.Sprintf("%02x:%+d", i, e.Sums[i][0]-want[i][0]))
		}
	}
	if j.counts["audits"]++; wrong != nil {
		j.fault("audit(C2,C18,C22)", &Event{Via: e.Via, T0: e.T0, T1: e.T1}, "%v", wrong)
	}
}

func check(args []string) {
	flags := flag.NewFlagSet("check", flag.ExitOnError)
	show, timeline := flags.Int("show", 3, "faults to print of each kind"), flags.Bool("timeline", false, "print refusals and pauses between notes")
	_ = flags.Parse(args) // exits on an error
	j := &judge{chains: map[int]*chain{}, denied: map[int64][]window{}, having: map[int64][]int{}, sizes: map[int64]int64{},
		shownAt: map[entryID]int{}, copies: map[string]*localCopy{}, barred: map[string][]window{},
		faults: map[string]int{}, counts: map[string]int{}, show: *show}
	var events []*Event
	in := bufio.NewScanner(must(os.Open(flags.Arg(0))))
	for in.Buffer(nil, 1<<28); in.Scan(); {
		e := new(Event)
		if json.Unmarshal(in.Bytes(), e) != nil {
			continue // the end of a record that is still being written
		}
		c := j.chains[e.P]
		if c == nil {
			c = &chain{stays: map[int64][]*stay{}, open: map[int]map[int64]*stay{}, metas: map[int][]int{}, exts: map[int][]*Event{}}
			j.chains[e.P] = c
		}
		switch e.K {
		case "seed":
			j.seed, j.began = e.H, e.T0
		case "ad":
			j.counts["advertisements"]++
			c.add(e)
			for _, b := range e.Blocks {
				if j.sizes[b[0]] = b[1]; !slices.Contains(j.having[b[0]], e.P) {
					j.having[b[0]] = append(j.having[b[0]], e.P)
				}
			}
		case "order":
			j.counts["orders"]++
			switch w := (window{e.T0, e.T1, !strings.HasSuffix(e.Text, "allow")}); e.Text {
			case "content deny", "content allow":
				j.denied[e.H] = append(j.denied[e.H], w)
			case "provider deny", "provider allow":
				c.hidden = append(c.hidden, w)
			case "reader revoke", "reader keyless refuse", "reader keyless allow":
				j.barred[e.Key] = append(j.barred[e.Key], w)
			}
		case "calm":
			j.calms = append(j.calms, e)
		default:
			if e.Text == "superseded" && !strings.Contains(e.Err, "again") {
				s := stay{c.ads[e.Seq-1].C, e.Seq, e.Seq}
				for s.to < len(c.ads) && (!c.ads[s.to-1].Rm || c.ads[s.to-1].C != s.c) {
					s.to++
				}
				c.loose = append(c.loose, s)
			}
			events = append(events, e)
		}
	}
	slices.SortStableFunc(events, func(a, b *Event) int { return cmp.Compare(a.T0, b.T0) })
	memo, span := map[int][][2]int64{}, newSpan(&Event{Text: "start", T0: j.began})
	for _, e := range events {
		for len(j.later) > 0 && j.later[0].at < e.T0 {
			heap.Pop(&j.later).(effect).do()
		}
		switch e.K {
		case "get":
			j.lookup(e)
			span.lookup(e)
		case "probe":
			j.counts["probes"]++
			j.admitted(e)
		case "base":
			j.base(e)
		case "status", "state":
			if (e.K == "status" || e.All) && e.Seq > j.chains[e.P].acked {
				j.progress(e)
				span.gap, span.ack = max(span.gap, e.T1-span.ack), max(span.ack, e.T1)
				if c := j.chains[e.P]; c.hidden == nil {
					span.slowest = max(span.slowest, e.T1-c.ads[c.acked].T0)
				}
			}
			j.status(e)
		case "mirror":
			j.chains[e.P].mirrored = true
		case "due":
			j.raise(j.chains[e.P], 2*e.Seq, e)
		case "audit":
			j.audit(e, memo)
		case "note":
			if e.Err != "" {
				j.fault(e.Err, e, "")
			} else if e.Text == "end" {
				j.progress(e)
			}
			if *timeline {
				span.print(j.began, e.T0)
			}
			span = newSpan(e)
		}
	}
	fmt.Println(string(must(json.Marshal(map[string]any{"counts": j.counts, "faults": j.faults}))))
	if len(j.faults) > 0 {
		os.Exit(1)
	}
}

// A span is the time between two notes. Readers with one URL, whose names start with "only", are left out.
type span struct {
	note     *Event
	ack, gap int64
	slowest  int64 // from publishing to the acknowledgement
	took     []int64
	refused  map[string]int
}

func newSpan(e *Event) *span { return &span{note: e, ack: e.T0, refused: map[string]int{}} }

func (s *span) lookup(e *Event) {
	if strings.HasPrefix(e.Via, "only") {
	} else if e.Err == "" || e.Err == "denied" {
		s.took = append(s.took, e.T1-e.T0)
	} else {
		s.refused[e.Via+":"+e.Err[:2]]++
	}
}

func (s *span) print(began, end int64) {
	slices.Sort(s.took)
	s.took = append(s.took, 0)
	var refused []string
	for _, name := range slices.Sorted(maps.Keys(s.refused)) {
		refused = append(refused, fmt.Sprint(name, "=", s.refused[name]))
	}
	fmt.Printf("%6.1f %-52.52s ok %5d p99 %4d ms, gap %4.1f s, ack %4.1f s %s\n", float64(s.note.T0-began)/1e6, s.note.Text, len(s.took)-1,
		s.took[(len(s.took)-1)*99/100]/1000, float64(max(s.gap, end-s.ack))/1e6, float64(s.slowest)/1e6, strings.Join(refused, " "))
}
