package policy_test

import (
	"errors"
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
)

func configure(c *ledgertest.Catalog, name, value string) error {
	return ledgertest.Send(c, auth.Admin, &operator.Command{Verb: operator.Configure, Name: name, Value: value})
}

func refusedAs(err error, cause wire.Cause) bool {
	refusal, is := errors.AsType[*wire.Refusal](err)
	return is && refusal.Cause == cause
}

func announcement(open bool) *wire.Announce {
	return &wire.Announce{Publisher: ledgertest.Provider, Ad: ledgertest.Name(1), Addrs: []string{"/dns4/example.org/https"}, Open: open}
}

func announce(c *ledgertest.Catalog, open bool) error {
	return ledgertest.Send(c, auth.Ingest, announcement(open))
}

func TestTheLogOverrulesAWorkerThatHasNotHeardWhoMayPublish(t *testing.T) {
	c := ledgertest.New(t, index.Compact)
	if err := errors.Join(configure(c, "open", "true"), announce(c, false), configure(c, "open", "false")); err != nil {
		t.Fatal(err)
	}
	if err := announce(c, true); !refusedAs(err, wire.Forbidden) {
		t.Errorf("an open worker's announce to a closed index: %v", err)
	}
	if err := ledgertest.Send(c, auth.Ingest, &wire.Announces{*announcement(true)}); !refusedAs(err, wire.Forbidden) {
		t.Errorf("an open worker's batch of announces to a closed index: %v", err)
	}
	if err := ledgertest.Send(c, auth.Ingest, ledgertest.Advance(0, ledgertest.Add(1, "c"))); !refusedAs(err, wire.Outdated) {
		t.Errorf("an open worker's step in a closed index: %v", err)
	}
	if err := errors.Join(configure(c, "open", ""), ledgertest.Send(c, auth.Ingest, ledgertest.Advance(0, ledgertest.Add(1, "c")))); err != nil {
		t.Errorf("that step, once the flags decide again: %v", err)
	}
}

func TestAReindexKeepsLaterSettings(t *testing.T) {
	backup, present := ledgertest.New(t, index.Compact), ledgertest.New(t, index.Compact)
	if err := errors.Join(configure(backup, "open", "true"), configure(present, "open", "false")); err != nil {
		t.Fatal(err)
	}
	backup.ReindexKeeping(present)
	if err := announce(backup, true); !refusedAs(err, wire.Forbidden) {
		t.Errorf("an announce after the reindex: %v", err)
	}
}

func TestBadSettingsAreRefused(t *testing.T) {
	c := ledgertest.New(t, index.Compact)
	if err := errors.Join(configure(c, "hide-after", "2h"), configure(c, "delete-after", "3h")); err != nil {
		t.Fatal(err)
	}
	for _, bad := range [][2]string{{"opne", "true"}, {"opne", ""}, {"open", "maybe"}, {"poll", "0s"}, {"log-budget", "0"}, {"delete-after", "1h"}, {"hide-after", "4h"}} {
		if err := configure(c, bad[0], bad[1]); !refusedAs(err, wire.Invalid) {
			t.Errorf("%s: %v", bad, err)
		}
	}
}
