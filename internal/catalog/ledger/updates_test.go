package ledger

import "testing"

func TestOnlyAStepWithMetadataUpdates(t *testing.T) {
	for want, ad := range map[bool]Ad{true: {Metadata: []byte("m")}, false: {Metadata: []byte("m"), Remove: true}} {
		if got := (Ledger{}).Updates(encode(&stamped{Command: &Advance{Ops: []Op{{Ad: ad}}}})); got != want {
			t.Errorf("a step with %+v updates: %v", ad, got)
		}
	}
}

func TestAStepWithOnlyExtendedProvidersUpdatesToo(t *testing.T) {
	if !(Ledger{}).Updates(encode(&stamped{Command: &Advance{Ops: []Op{{Ad: Ad{ContextID: []byte("c"), Extends: true}}}}})) {
		t.Error("it would not wait for a full group")
	}
}
