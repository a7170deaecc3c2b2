package control

import "testing"

// A worker of one release and a leader of another would otherwise drop each other's notes without a word.
func TestAMemoKeepsItsReleasedNames(t *testing.T) {
	const want = `{"Orders":"AQ==","Panels":"Ag==","Acceptances":"Aw==","Maps":"BA=="}`
	if got := toJSON(Memo{[]byte{1}, []byte{2}, []byte{3}, []byte{4}}); string(got) != want {
		t.Errorf("a memo is sent as %s", got)
	}
}
