package sim

// inReadPath must be caught on the seeds that its test always runs.
func inReadPath(name, file, rule, broken, test, caught string) shortcut {
	return shortcut{name, file, rule, broken, usualRun("./readpath", test), caught}
}

const (
	queueFile   = "admission/queue.go"
	controlFile = "admission/control.go"
)

// Every scenario of package readpath catches one of these.
var readPathShortcuts = []shortcut{
	inReadPath("read without a bound", "admission/state.go", "if r == Disk && s.busy[Disk] >= s.slots(Disk) {", "if false {", "AQuarter", "UNBOUNDED"),
	inReadPath("keep the most reads under way", controlFile, "return maxReads + d.added", "return d.most()", "SlowDisks", "TOO SLOW"),
	inReadPath("serve the oldest first", queueFile, "(late || shedding) &&", "(late || shedding) && false &&", "ABurst", "TOO SLOW"),
	inReadPath("never refuse", queueFile, "return Shed, late", "return Start, late", "Overload/by_gateways", "UNBOUNDED"),
	inReadPath("judge each app alone", queueFile, "if j.newer == nil && !j.counted && !j.Patient {", "if false {", "Overload/by_apps", "UNBOUNDED|TOO SLOW"),
	inReadPath("forget a flood that is being refused", "proto/forward/forward.go", "return now.Before(f.until)", "return underWay > BusyFrom", "BeingRefused", "TOO SLOW"),
	inReadPath("take a front for one reader", "admission/names.go", "if n.Network == 0 {", "if true {", "CPUQuota", "FAILED LOOKUPS"),
	inReadPath("refuse a backlog", queueFile, "now.Sub(s.lateSince) > Patience", "true", "Pause", "REFUSED A BACKLOG"),
	inReadPath("count no cost", queueFile, "s.start += cost / time.Duration(max(reader.Weight, 1))", "", "AFlood", "TOO SLOW|FAILED LOOKUPS"),
	inReadPath("put handshakes before lookups", "admission/rest.go", "return !now.Before(r.owedAt) ||", "return true ||", "Handshakes", "FAILED LOOKUPS|TOO SLOW"),

	inReadPath("never hedge", "route/router.go", "if c.tries[c.tried-1].target != at ||", "if true ||", "Failover/a_node_is_frozen", "FAILED LOOKUPS|TOO SLOW|PAST ITS"),
	inReadPath("hedge without a budget", "route/router.go", "r.hedgeDebt += hedgeShare", "", "Overload/by_gateways|AQuarter|SlowDisks", "OVER BUDGET"),
	inReadPath("never try again", "route/router.go", "to != nil && !r.expired(c, now)", "to != nil && false", "LastNode|Failover/a_node_is_killed", "FAILED LOOKUPS"),
	inReadPath("never leave a replica", "route/table.go", "best == nil || clearlyBetter(own, expected, c.Slot)", "best == nil || expected < 0", "Thousand|ReturnsEmpty", "TOO SLOW|FAILED LOOKUPS|NOT LEFT"),
	inReadPath("ask a failed replica alone", "route/router.go", "r.cover(c, now)", "", "LostZone", "TOO SLOW"),
	inReadPath("never come back to the own disk", "route/table.go", "if c.Own != nil {", "if c.Own != nil && c.tried == 0 {", "OutliveItsPeers", "FAILED LOOKUPS|TOO SLOW"),
	inReadPath("keep a hot key at one replica, unshared", "route/target.go", "|| r.Queries[guess] != c.Query {", "|| true {", "HotKey", "TOO SLOW|FAILED LOOKUPS"),
	inReadPath("never return to a replica", "route/target.go", "(t.delay-usual)>>min(max(now-t.measuredAt, 0)/fadeEvery, 62)", "(t.delay-usual)*time.Duration(min(t.measuredAt, 1))", "Failover/a_node_is_far", "NOT BACK"),
	inReadPath("ask a front that is behind", "route/target.go", "if w.Behind {", "if false {", "ReturnsEmpty", "NOT LEFT"),
	inReadPath("refuse on a guess", "route/router.go", "to := r.choose(c, now); to != nil {", "to := r.choose(c, now); to != nil && to.expected(now) < 10*to.quickest+time.Second*time.Duration(1-min(to.quickest, 1)) {", "QuickReply", "FAILED LOOKUPS"),
	inReadPath("ignore deadlines", "route/watch.go", "r.finish(c, errTimedOut)", "", "AWholeGroup", "PAST ITS DEADLINE"),
	inReadPath("end a hedged lookup twice", "route/request.go", "if !c.finished {", "if true {", "Random", "ENDED TWICE"),
}
