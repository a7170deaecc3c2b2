package status

import (
	"slices"
	"strings"
	"testing"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
)

func TestAProcessThatReachesOnlyAFollowerIsNamedWithItsCredentials(t *testing.T) {
	both := auth.Holder{Role: auth.Catalog, Host: "members", Trusts: []auth.SetID{auth.FirstSet, "new"}}
	missed := auth.Holder{Role: auth.Ingest, Host: "far", Trusts: []auth.SetID{auth.FirstSet}}
	cluster := control.Status{Leader: "m1", Members: []control.MemberStatus{{Addr: "m1", Up: true}, {Addr: "m2", Up: true}}, Credentials: []auth.Holder{both}}
	members := probes{}
	for addr, holders := range map[loop.Addr][]auth.Holder{"m1": {both}, "m2": {both, missed}} {
		members[addr] = &control.Probe{Status: control.Status{Credentials: holders}}
	}
	members.describe(t.Context(), nil, &cluster)
	if notices := rotation(cluster); len(cluster.Credentials) != 2 || len(notices) != 1 || !strings.Contains(notices[0], "new ones: ingest at far.") {
		t.Errorf("%v give %q", cluster.Credentials, notices)
	}
}

func TestCredentialsFromBeforeAPinsKeyAreAProblem(t *testing.T) {
	for _, c := range []struct {
		key, trusted auth.SetID
		problem      bool
	}{{auth.FirstSet, auth.FirstSet, false}, {"new", "new", false}, {auth.FirstSet, "new", false}, {"new", auth.FirstSet, true}} {
		cluster := control.Status{Map: new(index.Map), Credentials: []auth.Holder{{Role: auth.Node, Trusts: []auth.SetID{c.trusted}}}}
		cluster.Map.OHTTP = index.OHTTPKeys{Keys: []index.OHTTPKey{{ID: 1, Set: string(c.key)}}}
		if got := slices.ContainsFunc(newReport(cluster, nil).Problems, func(p string) bool { return strings.Contains(p, "credentials") }); got != c.problem {
			t.Errorf("%+v: %v", c, got)
		}
	}
}
