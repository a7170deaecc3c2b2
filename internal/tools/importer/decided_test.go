package importer

import (
	"reflect"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/version"
)

func standing(s operator.Standing) operator.Command {
	return operator.Command{Verb: operator.SetStanding, Peer: provider, Standing: s}
}

func permission(verb operator.Verb) operator.Command {
	return operator.Command{Verb: verb, Peer: provider, Publisher: service}
}

func TestNoCommandOfAnImportChangesADecision(t *testing.T) {
	standings := []operator.Command{standing(operator.Allowed), standing(operator.Denied)}
	permissions := []operator.Command{permission(operator.AllowPublisher), permission(operator.AllowServing)}
	for name, test := range map[string]struct{ decided, imported []operator.Command }{
		"allow":      {standings[:1], standings},
		"deny":       {standings, standings},
		"unlist":     {[]operator.Command{standing(operator.Allowed), standing(operator.Unlisted)}, standings},
		"sign":       {permissions[:1], permissions},
		"serve only": {permissions, permissions},
		"revoke":     {[]operator.Command{permission(operator.AllowServing), permission(operator.RevokePublisher)}, permissions},
	} {
		admin, ctx := ledgertest.New(t, index.Compact).Client(auth.Admin), t.Context()
		for _, command := range test.decided {
			must(admin.Send(time.Time{}, &command)(ctx))
		}
		before, overruled := must(admin.Rules(ctx)), 0
		for _, command := range test.imported {
			overruled += len(must(give(ctx, admin, []operator.Command{command})))
		}
		if after := must(admin.Rules(ctx)); overruled == 0 || !reflect.DeepEqual(before, after) {
			t.Errorf("%s: %d are overruled, and the rules go from %+v to %+v", name, overruled, before, after)
		}
	}
}

func TestAProviderThatIsDeniedDuringAnImportIsLeftOut(t *testing.T) {
	admin, ctx := ledgertest.New(t, index.Compact).Client(auth.Admin), t.Context()
	plan := must(NewPlan(ctx, admin, []Provider{{ID: provider, Publisher: provider}, {ID: service, Publisher: service}}, false))
	must(admin.Send(time.Time{}, new(standing(operator.Denied)))(ctx))
	if overruled := must(plan.Start(ctx, admin)); len(overruled) != 1 || overruled[0].Provider != provider || len(plan.Providers) != 1 {
		t.Errorf("%v are overruled, and %v imported", overruled, plan.Providers)
	}
}

func TestAnUnlistingUnderEarlierRulesIsADecision(t *testing.T) {
	catalog, rules := ledgertest.New(t, index.Compact), wire.NewestRules()
	rules.Version = version.Seventh
	catalog.Adopt(rules)
	for _, s := range []operator.Standing{operator.Allowed, operator.Unlisted} {
		if _, err := catalog.Client(auth.Admin).Send(time.Now(), new(standing(s)))(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	catalog.Adopt(wire.NewestRules())
	if overruled, err := give(t.Context(), catalog.Client(auth.Admin), []operator.Command{standing(operator.Allowed)}); err != nil || len(overruled) != 1 {
		t.Errorf("got %v, %v", overruled, err)
	}
}

func TestAPublisherThatIsRevokedAndAllowedAgainUnlistsNobody(t *testing.T) {
	catalog, allow := ledgertest.New(t, index.Compact), standing(operator.Allowed)
	for _, verb := range []operator.Verb{operator.AllowPublisher, operator.RevokePublisher, operator.AllowPublisher} {
		if err := ledgertest.Send(catalog, auth.Admin, &operator.Command{Verb: verb, Peer: allow.Peer, Publisher: "host"}); err != nil {
			t.Fatal(err)
		}
	}
	if overruled, err := give(t.Context(), catalog.Client(auth.Admin), []operator.Command{allow}); err != nil || len(overruled) > 0 {
		t.Errorf("got %v, %v", overruled, err)
	}
}

func TestAnImportWaitsForTheRulesThatProtectDecisions(t *testing.T) {
	catalog, rules := ledgertest.New(t, index.Compact), wire.NewestRules()
	rules.Version = version.Seventh
	catalog.Adopt(rules)
	_, err := give(t.Context(), catalog.Client(auth.Admin), []operator.Command{standing(operator.Allowed)})
	if err == nil || err.Error() != provider.String()+": "+wire.AwaitsUpgrade {
		t.Errorf("got %v", err)
	}
}
