package process

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/version"
)

// versionMark goes between the role and a cluster version in a second mark, which keeps earlier releases out of the folder.
// Release ab2859b0 takes all after markPrefix for another role, and prints it as it refuses to start.
const versionMark = ".needs-a-release-for-cluster-version-"

const versionPollPeriod = 100 * time.Millisecond

// markedVersion returns the version in a mark of a role, or 0 if it has none.
func markedVersion(mark string, role auth.Role) uint64 {
	text, found := strings.CutPrefix(mark, markPrefix+string(role)+versionMark)
	if number, err := strconv.ParseUint(text, 10, 64); found && err == nil {
		return number
	}
	return 0
}

// markOnceRisen marks the folder with each cluster version after the sixth, up to this program's. Nothing waits for it, since the disk may hang.
func (p *Process) markOnceRisen(ctx context.Context, clusterVersion func() uint64) {
	for marked, warned := uint64(version.Sixth), false; marked < version.Program; {
		if risen := min(clusterVersion(), version.Program); risen > marked {
			err := createMark(p.Dir, fmt.Sprint(markPrefix, p.role, versionMark, risen))
			if err == nil {
				marked = risen
			} else if !warned {
				warned = true
				p.Log.Warn("cannot mark the folder against earlier releases yet", "error", err)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(versionPollPeriod):
		}
	}
}
