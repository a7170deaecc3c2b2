package control

import (
	"testing"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/version/versiontest"
)

func TestReleasedMessagesKeepTheirBytes(t *testing.T) {
	encoded := map[string][]byte{
		"Step":       Step{"s", []byte("c"), []index.Run{{Generation: 5, ValueSize: 1, Data: []byte("0123456789abv")}}}.Append(nil),
		"Positioned": Positioned(300, []byte("reply")),
	}
	for name, kind := range map[string]Kind{
		"Ping": Ping, "Commit": Commit, "Query": Query, "Join": Join, "Inspect": Inspect, "Administer": Administer, "Backup": Backup,
		"RollCall": RollCall, "AwaitPublication": AwaitPublication, "AskTicket": AskTicket, "ProbeMember": ProbeMember, "LocalQuery": LocalQuery,
		"BulkPing": BulkPing, "Done": Done, "NotLeader": NotLeader, "Unavailable": Unavailable, "Busy": Busy, "Refused": Refused,
		"Outdated": Outdated, "CatchingUp": CatchingUp,
	} {
		encoded[name] = Frame{kind, 300, []byte("body")}.Payload()
	}
	versiontest.ExpectReleased(t, encoded)
}
