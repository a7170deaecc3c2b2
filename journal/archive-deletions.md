# What the archive deletes, and on what proof

Three bugs deleted sound objects because of an absence or a remembered state. The rule now: delete only on fresh proof that the replacement exists, and never write a name again that a deletion was sent for. A gateway can deliver a deletion long after it seemed to fail.

| Place | Deletes | Proof before | Proof now |
|---|---|---|---|
| `Expire` | Older copies, and unfinished ones before the newest | The manifests of the copies that stay | Those copies have just been read whole, and fit the log. If one is damaged, another stays as well. |
| `Expire` | A folder without a manifest | One 404 | Two reads, and a listing that lacks it |
| `Expire` | A folder with an unreadable manifest | None | A later sound copy covers all of the history. Until then nothing expires. |
| `Expire` | The log before the oldest copy | The same manifests | Every part of the copies that stay has just been listed. They are read whole if the log still goes back to the founding. |
| `DropDamagedAfter` | Copies named after lost segments | For a table, only its name. For entries, a finding up to a minute old. | A new copy is whole, and the old one has just been read and found damaged. |
| `indexCopier.finish` | A copy from nodes that followed another log | The catalog's log contradicts it, and a new manifest exists | The same, and the new copy has been read whole |
| `AbandonDraft` | The leader's own unfinished copy | Any error, also a lost reply to the manifest's write | A listing shows no manifest. The folder is never used again. |
| `tableDraft.write`, `Branch` | Their own parts, after a failure | No manifest was ever sent | The same |
| `moveBase` | Earlier records of the history's start | New | The later record is stored |
| `checkConditionalWrites` | Its own probe, of a random name | None needed | The same |
| `Writer.append` | Its new segment, if the one before seemed gone | One 404 | Deletes nothing |
| `StoreKey` | A damaged key, to write it again | One read | Deletes nothing |

## A segment after a gap

A writer finds out only after a write that the store has lost the segments before it. It used to delete the new one, and write all of them again. The options were:

- **Wait after a deletion whose outcome is unknown.** No wait is sure to be enough, the SDK hides its retries, and the next leader would not know of it.
- **Delete only if the ETag matches.** Servers that lack this ignore the condition.
- **Look before each write.** That adds a round trip to every acknowledgement, and only narrows the window.
- **Keep the segment, and fill the gap.** This was chosen. The last new segment names the checksum of the one that it replaces, so the chain holds. Any leader can finish the work.

The same code mends a damaged segment. Its name is taken, so the replacement gets the suffix `-again`, which readers try after damage.

## The folder's mark

The mark is the folder `log/`. Every archive has it, so older ones need no migration. Each call opens the archive's folder once, checks the mark through that handle, and works through the same handle. An unmount in between cannot redirect it. Only the first segment and a branch's first copy are written without the mark.

The catalog's log says whether the first segment has been written, so [no later leader writes another](bugs/second-log-in-bare-mount.md).
