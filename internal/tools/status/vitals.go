package status

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// renewWithin is how long before a certificate expires it is worth a notice.
const renewWithin = 14 * 24 * time.Hour

// A server is a node or a front that is up.
type server struct {
	role, name string
	replication.Vitals
	// slowFor counts the fronts that find the node slow.
	slowFor int
}

func serversOf(s control.Status) (servers []server) {
	slowFor := map[string]int{}
	for _, f := range s.Fronts {
		servers = append(servers, server{role: "front", name: f.Name, Vitals: f.Vitals})
		for _, name := range f.Vitals.SlowNodes {
			slowFor[name]++
		}
	}
	for _, n := range s.Nodes {
		if !n.Leased || !n.Complete { // fronts avoid it for a reason that is a problem already
			delete(slowFor, n.Name)
		}
		if n.Up {
			servers = append(servers, server{"node", n.Name, n.Vitals, slowFor[n.Name]})
		}
	}
	return servers
}

// slowness says why the server is slow and what to do, or is empty.
func (s server) slowness() string {
	switch {
	case s.Slowness == replication.SlowCPU:
		return fmt.Sprintf("it is short of CPU, and has been late for %d%% of the last 10 s: look for other programs or a quota on its machine, or add machines", s.SlowPercent)
	case s.Slowness == replication.SlowDisk:
		return fmt.Sprintf("its disk has been late with %d%% of its lookups' reads in the last 10 s: repair the disk, raise --cache-mib, or add a group", s.SlowPercent)
	case s.Slowness == replication.SlowPauses:
		return fmt.Sprintf("it pauses, and has not answered for %d%% of the last 10 s: see whether its machine suspends it, swaps or is overcommitted", s.SlowPercent)
	case s.slowFor > 0:
		return fmt.Sprintf("it does not answer %d of the fronts in time, although its CPU and disk keep up: check the network between them, unless it has just started", s.slowFor)
	}
	return ""
}

// slowServers names the slow ones, the worst first. Readers go round them, so they are a problem only where there is no way round.
func slowServers(s control.Status) (problems, notices problemList) {
	servers := slices.DeleteFunc(serversOf(s), func(s server) bool { return s.slowness() == "" })
	slices.SortStableFunc(servers, func(a, b server) int { return cmp.Compare(b.SlowPercent, a.SlowPercent) })
	var each, groups problemList
	slow := map[string]bool{}
	for _, server := range servers {
		each.add("%s %s is slow: %s", server.role, server.name, server.slowness())
		slow[server.name] = server.Slowness != ""
	}
	notices.addAlike(each, "nodes or fronts are slow")
	if len(s.Fronts) > 0 && !slices.ContainsFunc(s.Fronts, func(f control.FrontStatus) bool { return !slow[f.Name] }) {
		problems.add("every front is slow, so their readers wait")
	}
	if s.Map != nil {
		for _, g := range s.Map.Groups {
			if s.Map.Owns(g.ID) && !slices.ContainsFunc(g.Nodes, func(n index.Node) bool { return !slow[n.Name] }) {
				groups.add("every node of group %d is slow, so its readers wait", g.ID)
			}
		}
	}
	problems.addAlike(groups, "groups have only slow nodes")
	return problems, notices
}

// outgrownPins are no problem of the cluster's, since any reader can use any prefix.
func outgrownPins(s control.Status) (notices problemList) {
	full := map[uint8]uint8{}
	for _, server := range serversOf(s) {
		for _, o := range server.Outgrown {
			full[o.Bits] = max(full[o.Bits], o.Percent)
		}
	}
	var each problemList
	for _, bits := range slices.Backward(slices.Sorted(maps.Keys(full))) {
		state := fmt.Sprintf("the index is at %d%% of the size at which their lookups fail", full[bits])
		if full[bits] >= 100 {
			state = "the index is past the size at which their lookups start to fail"
		}
		each.add("readers have used the outgrown pin hdx1.%d.…, or as short a prefix, in the last hour, and %s: publish one from `hushdex key size HASHES`", bits, state)
	}
	notices.addAlike(each, "pins are outgrown")
	return notices
}

// certificates groups the servers by expiry, since many may share one certificate.
func certificates(s control.Status, now time.Time) (problems, notices problemList) {
	holders := map[uint64][]string{}
	for _, server := range serversOf(s) {
		if server.CertificateExpiry != 0 {
			holders[server.CertificateExpiry] = append(holders[server.CertificateExpiry], server.name)
		}
	}
	var expired, expiring problemList
	for _, unix := range slices.Sorted(maps.Keys(holders)) {
		names, expiry := holders[unix], time.Unix(int64(unix), 0).UTC()
		who := strings.Join(names[:min(len(names), maxAlike)], ", ")
		if len(names) > maxAlike {
			who += fmt.Sprintf(" and %d more", len(names)-maxAlike)
		}
		if now.After(expiry) {
			expired.add("the certificate of %s expired at %s, so readers cannot connect: renew it", who, expiry.Format(time.RFC3339))
		} else if expiry.Sub(now) < renewWithin {
			expiring.add("the certificate of %s expires at %s: renew it", who, expiry.Format(time.RFC3339))
		}
	}
	problems.addAlike(expired, "certificates have expired")
	notices.addAlike(expiring, "certificates expire soon")
	return problems, notices
}
