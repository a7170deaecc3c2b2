package ledger

import (
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

func TestOnlyAStepWithMetadataUpdates(t *testing.T) {
	for want, ad := range map[bool]wire.Ad{true: {Metadata: []byte("m")}, false: {Metadata: []byte("m"), Remove: true}} {
		if got := (Ledger{}).Updates(coding.Encode(&wire.Logged{Command: &wire.Advance{Ops: []wire.Op{{Ad: ad}}}})); got != want {
			t.Errorf("a step with %+v updates: %v", ad, got)
		}
	}
}

func TestAStepWithOnlyExtendedProvidersUpdatesToo(t *testing.T) {
	if !(Ledger{}).Updates(coding.Encode(&wire.Logged{Command: &wire.Advance{Ops: []wire.Op{{Ad: wire.Ad{ContextID: []byte("c"), Extends: true}}}}})) {
		t.Error("it would not wait for a full group")
	}
}
