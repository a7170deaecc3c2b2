package raftlog

import (
	"testing"

	"github.com/hushdex/hushdex/internal/proto/version/versiontest"
)

func TestReleasedMessagesKeepTheirBytes(t *testing.T) {
	encoded := map[string][]byte{}
	for name, k := range map[string]kind{
		"raft": raftKind, "ask": askKind, "answer": answerKind, "fetch": fetchKind, "page": pageKind, "probe": probeKind, "invite": inviteKind,
	} {
		encoded[name] = envelope{
			kind: k, from: "m", fromIncarnation: 1, toIncarnation: 2, sent: 3, echo: 4, wanted: 5,
			identity: identity{lineage: 6, founding: 7}, settled: entryID{8, 9}, parted: true,
		}.encode()
	}
	versiontest.ExpectReleased(t, encoded)
}
