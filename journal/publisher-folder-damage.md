# Telling damage from an interrupted write in a publisher's folder

A pack must say how far it was confirmed, and a plain copy that is made during a run must still open.

| Where the mark goes | Verdict |
|---|---|
| A record after each confirmed one | Not built. It is lost with the end of the file, which is the damage to find. |
| A file of its own | Not built. A copy may take that file minutes after the pack, and would then look damaged. |
| The start of the pack | Built. A copy reads it before the records. It costs a second sync for each write. |

`tar` and `rsync` take a file's size before they read it, so their copy can still end before its mark. A pack's size is therefore always a multiple of 1,021. A short pack of such a size is taken for a copy, and is opened with a warning. Any other is refused.

A pack is closed by an empty record. Then come the next pack, the closed one's index, and a second empty record in the closed one. Only then does the new pack take a change. So either the index or that second record [proves that a later pack existed](bugs/lost-newest-pack-goes-unnoticed.md).

## After a failed sync

Records before the mark were synced by their writer. Any after it are written again before they are served or built on, and so is all of a last pack of format 1. A pack is made again until it holds a change, and each process writes `head` again before its first change. So nothing rests on a sync of what another process wrote.

## Where a publisher deletes or truncates

| What | Proof |
|---|---|
| The bytes after a pack's last sound record, before an append | They are past the mark, read under the writers' lock. In format 1, the file ends inside the record, or it has a run of zeros and no record follows. |
| A record whose write or sync failed | This call wrote it, and has held the lock since. The mark goes back first. If either step fails, the outcome is reported as unknown. |
| An index, which is replaced | Its pack has just been read to its end, with every checksum right. |
| The advertisement files of a failed call | `head`, read again under the lock, is what it was. Each has a nonce, so no other call made it. |
| `head` and `heads`, in `Repair` | The head's block is absent, and a listing under the lock shows no advertisement that could end a chain. It is logged. |
