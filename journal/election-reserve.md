# Disk space kept for elections

`fill-catalog` with five members [failed one run in two](one-queue-check.md#open-full-disks-can-cost-the-catalog-its-leader). The leader's disk filled first and it handed over. By then the others were full too, and the election could not end.
The hand-over is only one way in. If the leader died while the disks were full, no other could be elected either.

## An election needs more than votes

We set out to keep space for a vote, a few bytes. That would have mended nothing:

- Raft's library writes in order. A vote, and even the answer to a pre-vote, waits behind the entries that the disk has refused.
- A member whose write is stuck does not campaign.
- A new leader serves only once it has committed an entry of its own, and so all those that it inherits.

| Option | Verdict |
|---|---|
| Wait longer before handing over | It narrows one race, and leaves the leader's death. |
| A file of its own for the vote | A new format, and only a third of the cure. |
| A ballast file, deleted when needed | Whatever filled the disk takes the space first, and so does our own table. |
| Drop the refused entries, as a crash would | Raft would have to be restarted, and the new leader's entry still needs room. |
| **Space allocated past the end of the log's last file** | The file's size and bytes do not change, so neither does the format. |

## The rule

The log keeps 32 MiB allocated past its end. An ordinary write fails if it cannot keep that up. A member may write into the reserve from when it loses its leader until its log has an entry of the next one.
So the stuck write goes through first, and the code of elections did not change.

A follower holds at most 16 MiB and a step that it has not written. A leader that cannot write now admits only enough steps to see whether the others can, so a second election costs next to nothing.

| Test, with disks that keep only what a file has allocated | Without the reserve | With it |
|---|---|---|
| The others fill just as the hand-over starts | No leader in a minute | Passes |
| All five are full, and two leaders die in turn | No leader in a minute | Passes |

`fill-catalog` with five members then passed six runs of six, with no lookup refused. Three had a smaller base load.
In three, status took another 9 to 19 s to say why ingestion had stopped. We infer that the leader still had allocated space, since it spoke only of its own disk. It now also reports a log that has not committed for 2 s.

## What is left

- During a bulk load, a member that still has space may hold over 32 MiB that a full majority lacks. If it is elected, it cannot serve until there is space. We built a bound of 20 MiB on uncommitted entries. It contradicted the tested share of one source, and we took it out.
- A copy-on-write file system may accept the allocation and still refuse the write.
- A member that restarts on a full disk has no reserve, since it never writes to an old file.
