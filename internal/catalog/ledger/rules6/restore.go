package rules6

import (
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/seal"
)

// restoredAt stands for the position of a restore or a conversion, which is no step.
const restoredAt index.Position = 1

func restoring(t table.Reader) *tx {
	return newTx(newState(t), seal.Sealer{}, restoredAt, time.Time{}, nil)
}

const forkedSinceBackup = "its chain has forked since the backup, and its head does not lead to all that was applied"

const undoesRebuild = "the restore undoes a rebuild of its provider: repeat that `provider reset --forget`"

// noteRebuiltAgain ends that doubt on a provider's chains, also on those that its rebuild leaves out.
func (x *tx) noteRebuiltAgain(id peer.ID) {
	for _, publisher := range x.everSpeakers(id) {
		u := &x.chain(publisher).CatchUp
		for _, doubt := range []*string{&u.Doubt, &u.Lost} {
			if *doubt == undoesRebuild {
				x.editChain(publisher)
				*doubt = ""
			}
		}
	}
}
