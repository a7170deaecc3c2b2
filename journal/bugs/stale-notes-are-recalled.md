# Workers recalled notes that were long settled

Found by a model that did not write the code, from reading. Each case could keep a provider out of a reindex until `provider accept-rollback`.

| Case | Cause | Fix |
|---|---|---|
| A worker was down at `catalog open`. | Notes were dated only by a worker that saw the index open. | It [tells the open index](returning-worker-keeps-removal-to-itself.md), and dates them 10 s later. |
| A step was fenced after it was noted. | The note had no position, so every later backup seemed to lack it. | It gets the visible position after 10 s, unless the index is stalled. |
| A worker restarted during a reindex. | It told its notes again, which renewed a doubt that the operator had settled. | The ledger keeps a digest of each note since the reindex, and ignores a repeat. |

**Cost.** Up to 16 digests of 8 bytes in a chain's row, under rules 6.

**What remains.** A worker that returns only after the catalog has forgotten a noted head still makes the next reindex wait for it. A worker that stays away from one reindex until the next still recalls its old notes. They may name a removal that nobody has accounted for, so the provider waits for the operator.

**Tests.** `TestAnOpeningSparesOnlyLaterBackupsItsNotes`, `TestTheNoteOfAStepThatWasFencedIsNotRecalledForEver`, `TestANoteThatIsRecalledAgainRenewsNoDoubt`.
