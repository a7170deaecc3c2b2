// Package versiontest checks that the messages of the last release keep their bytes. An upgrade can roll only if they do.
package versiontest

import (
	"encoding/hex"
	"os"
	"strings"
	"testing"
)

// releasedFile has a line for each message: a name, and the bytes that the release encoded it as. A line is never changed.
const releasedFile = "testdata/released-messages.txt"

// ExpectReleased fails the test unless each message in the package's file is among encoded, with the same bytes.
func ExpectReleased(t *testing.T, encoded map[string][]byte) {
	t.Helper()
	released, err := os.ReadFile(releasedFile)
	if err != nil || len(released) == 0 {
		t.Fatalf("%s is missing or empty: %v", releasedFile, err)
	}
	for line := range strings.Lines(string(released)) {
		name, want, _ := strings.Cut(strings.TrimSpace(line), " ")
		if got := hex.EncodeToString(encoded[name]); got != want {
			t.Errorf("%s was released as %s, and is now %q: add a new kind of message instead", name, want, got)
		}
	}
}
