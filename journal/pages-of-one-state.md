# Reading one state in pages

[A backup could mix states](bugs/backup-mixes-states.md), and on a steady link of 6 Mbit/s two of three failed. Both came from requests that were sent again by other routes.

## Options

| Option | Outcome |
|---|---|
| Only stop the repeats | Not enough. A repeat is right whenever a reply may be lost, and safety must not rest on timing. |
| Keep one state for each ID | Taken. It also protects the programs of earlier releases. But a state that has expired can be fixed anew by a late first request. |
| Name the state in each page | Taken too. The name is the leader's epoch and the last index that the table had applied. |
| Size pages to the link | Taken. They start at 8 KiB, and aim at 200 ms beyond the quickest reply. A page that times out is asked for again, small. |

With these, `catalog/backup-mixes-states` had 14 of 14 backups succeed, and restored one whole. In the unit test, links of 0.26 to 8 Mbit/s carry the table with at most a quarter sent twice.

A leader of 7273c2bc refuses the new request as malformed, and its pages name no state. Refusing to go on would stop backups and `admin/orders` in the middle of an upgrade. So the reader sends that leader the first request at most once, with a new ID for each try. Only one state then has the ID, and any other route gets an error. Such a backup may fail, but it cannot mix. On the script's link, 17 of 17 failed while the client took a slow reply for a dead leader, and 5 of 5 succeeded once it no longer did.

## The other paged reads

| Read | Why it is one state, or need not be |
|---|---|
| A member's copy of the table, by rows | It had the same hole: a late first fetch, after the source had dropped its state. Pages now carry their exact index, and the member starts again if that changes. |
| The archive's copy of the table | One call writes it from one snapshot, and the manifest has its checksums. |
| The archive's copy of the entries | Its pages are of different times by design. Each piece names the log that brings it to one position. |
| Listings of providers, policies, denials and the history | **These are not one state.** Each page goes on after a key, so a row that is there throughout is listed exactly once, and one that changes meanwhile in its old or its new form. Nothing is restored from them. Holding a state for each would let every worker's query pin the table. |

## Detecting an earlier release's mixed backup

Such a file has no trace of its pages' states. But a provider's row counts its contexts and hashes, and the globals count all contexts and know the newest generation. A restore compares those with the contexts' rows. That alone passed the first real file that we tried, whose provider added one context for each that it removed. So the restore also demands that each recent advertisement's context is there, or is known to have ended. No recorded or generated tape has a state that fails this check.

It cannot see a mix in which only other rows differ, such as a chain's cursor or the policy, nor any mixed `admin/orders`. So take a new backup after upgrading.
