package index

import "testing"

func TestKeyIDsChangeWithWhoMayRead(t *testing.T) {
	first, second := ReaderKey{Name: "first"}, ReaderKey{Name: "second"}
	seen := map[string]bool{}
	for _, readers := range []Readers{
		{},
		{Keys: []ReaderKey{first}},
		{Keys: []ReaderKey{first}, KeysOnly: true, NarrowedAt: 3},
		{Keys: []ReaderKey{first, second}, KeysOnly: true, NarrowedAt: 3},
		{Keys: []ReaderKey{first, second}, NarrowedAt: 3},
		{Keys: []ReaderKey{second}, NarrowedAt: 6},
	} {
		ids := (&Map{Readers: readers}).KeyIDs()
		if seen[ids] {
			t.Errorf("a server that lacks the change to %+v would count as up to date", readers)
		}
		seen[ids] = true
	}
}
