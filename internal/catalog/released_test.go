package catalog

import (
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/version/versiontest"
)

func TestReleasedMessagesKeepTheirBytes(t *testing.T) {
	report := memberReport{
		from: "m", rules: 1, newest: logstate.Checkpoint{At: 2, Digest: 3},
		outlast: 4, archive: 5, foundLog: 6, joinedAt: 7, shortage: 8, trust: trust{process: 9, given: true, membersAt: 10},
	}
	versiontest.ExpectReleased(t, map[string][]byte{
		"memberReport": report.encode(),
		"proxiedFrame": proxiedFrame{"c", auth.Node, []byte("payload")}.encode(proxiedReply),
		"kinds":        {outcomesReport, proxiedRequest, proxiedReply, termQuestion, termAnswer, trustNotice, distancePing},
	})
}
