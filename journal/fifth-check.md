# The fifth check of the promises

Since [the last check under faults](one-queue-check.md), a node's disk has become a target of its router, syncs are raw system calls, the catalog's log has a reserve, and queries confirm the lead with fewer members. That check had no takedowns or power cuts, and looked for no plaintext.

A model that wrote none of the code checked again. **No answer was wrong, nothing acknowledged was lost, and no plaintext was found.** One kind of refusal had [the wrong status](#a-refusal-with-the-wrong-status). All ran on one machine: see [what was not checked](#not-checked).

## Method

The harness is not committed. It imports only Go's standard library, and drives the commands.

| | |
|---|---|
| Cluster | Six nodes, growing to nine, two fronts and two workers, with `--cache-mib 2` and `--log-retention 16`. Half of the nodes and fronts had one processor. Once their stores had flushed, nodes made 0.4 to 1.5 reads a lookup. With the lab's 20,000 contexts beside, in the power cuts, it was 4 to 27. |
| Providers | Six, through `hushdex publish`: adds, shared hashes, repeats, removals, returns, `--replace`, and new protocols and addresses. A third of the time, two to seven runs follow each other without waiting for an acknowledgement. |
| Operator | `content deny` and `allow`, and `provider deny` and `allow`, throughout the faults |
| Readers | Nine gateways: on the nodes with and without records, on the fronts, through a relay to the fronts and one to the nodes, on one node alone, and those of 1f2b03a and 92966d8. Three loops of new `find` processes: at the fronts, through a relay with a pin, and with `--all` at the nodes. An acknowledgement, or an answer that has changed, at once sends readers after the same hashes. |
| Record | Every order, acknowledgement, answer and fault, on one clock, and judged afterwards |

| Promise | Check |
|---|---|
| Acknowledged means visible, removals too | For each provider, an answer's contexts, protocols and address are those of one point of its chain, between what was acknowledged when the lookup began and what was released when it ended. |
| Chain order | That point is not before any that an earlier answer implied, to any reader. A hash that has shown does not vanish. |
| `--replace` keeps what stays | Its four advertisements are four such points. None may be passed over. |
| A true and whole answer | The same, and nobody has a hash that was never advertised. |
| Takedowns, and denied providers | The same bounds, on the operator's orders. A denied hash is 410 or `denied`, or for old clients a damaged answer, and no other hash is. |
| Refusals are explicit | 429 or 503 with `Retry-After`. `find` prints a line for each CID, and exits as documented. |
| Acknowledged means durable | After the faults, `find` looks up every hash that was ever advertised, and each node and front gets a sample. |
| Service with a minority harmed | Refusals are counted for each reader and fault. |
| Recovery | The time until status says `Healthy`, and the longest wait for an acknowledgement |
| No plaintext | Every hash, context ID and address holds a marker. That and the peer IDs are searched for in nodes' and fronts' files, logs and **writable memory**, which also covers what they were lately sent. |

**Can it fail?** Six errors planted in a record were all caught: an empty, foreign, stale or early answer, and a denial that was missing or invented. A build that ignores doubt gave 2 violations in half a minute, and 8 once changed answers were chased. A build that does not sync its logs lost every node's data at the first power cut. The search for plaintext finds over 300,000 copies in the catalog's memory.

## Faults

Each role was killed and frozen. Nodes, fronts and the leader were emptied, and nodes and fronts rolled back. There were also flipped bits, stutters, a lost zone, group or catalog, everything killed, rolling restarts, and moves with kills.

| Commit | Format, members, cores | Faults | Advertisements and provider orders | Takedown orders | Lookups under load | Hashes swept | Refused | Wrong |
|---|---|---|---|---|---|---|---|---|
| 0f993cb | `compact`, 3, 3 | 26 | 6,221 | 446 | 822,186 | 3,380,781 | 9,885 | 0 |
| 0f993cb | `ipni`, 5, 3 | 20 | 4,082 | 311 | 441,246 | 1,505,436 | 3,445 | 0 |
| c4c1e12 | `compact`, 3, 6 | 27 | 5,946 | 323 | 457,950 | 1,910,033 | 8,723 | 0 |

With a minority harmed, **no reader with several URLs, or a relay, was refused,** and no acknowledgement took over 8.3 s. Nor was anyone refused while the whole catalog was dead for 8 s. No plaintext was in 434 MB of files and 13 GB of memory.

**Status once took 76 s to say `Healthy`,** past the 60 that the lab allows, after a node's freeze in the second run. It said that a whole group was slow. The cluster and all its readers shared three cores, and the disk was shared too. Lookups were answered meanwhile. The first run's worst was 37 s, and on six cores it was 10.5.

The harness cuts no links. So the lab ran 18 scenarios on def3fb5, mostly partitions, with `--fronts 2 --all-readers --records --cache-mib 2` and a quarter of its usual load. All passed, with 97,122 lookups by the main gateway. In 11 it was short of cores, so their time limits prove little.

## Power cuts

Each process had an ext4 file system of its own, on a loop device. A cut stops the process, shuts its file system down without flushing data or journal, and leaves its connections silent for up to 4 s. The file system is then mounted again. Of 163 disks that were compared, 24 had lost bytes or files.

The cuts took a node, the leader, a front and a worker, a zone, a group, a group and the leader, the catalog, and everything. That last was also done three times running, and while an emptied node was copying. `hushdex-lab run` added 420 providers, 40,000 hashes and 1,000 lookups a second, with its own checker.

| Commit | Format, members | Cuts | Of everything | Advertisements and orders | Lookups under load | Hashes swept | The lab's lookups | Wrong | Slowest to `Healthy` |
|---|---|---|---|---|---|---|---|---|---|
| def3fb5 | `compact`, 3 | 36 | 16 | 4,471 | 521,243 | 1,751,789 | 425,000 | 0 | 24.6 s |
| c4c1e12 | `ipni`, 5 | 12 | 6 | 1,711 | 179,433 | 602,692 | 145,000 | 0 | 21.5 s |

No process reported damage, or ended by itself.

## Upgrades

The old release was loaded by the harness and by 1f2b03a's lab. After a backup, half of its processes were killed and the rest stopped, **while providers published and old gateways read.** The new program then started on the same folders, process by process or by `up`. Takedowns and more advertisements followed.

Every hash of the harness was then looked up with today's `find` and with 1f2b03a's, and a tenth with 92966d8's. The lab's content was sampled, by both its versions.

| From | To | Format | Started by | Hashes | Longest wait for an acknowledgement | Wrong | The way back |
|---|---|---|---|---|---|---|---|
| 1f2b03a | 0f993cb | `compact` | Process | 1,835,337 | 7.6 s | 0 | Right |
| 1f2b03a | 0f993cb | `ipni` | `up` | 377,919 | 12.1 s | 0 | |
| 92966d8 | 0f993cb | `compact` | `up` | 1,615,738 | 6.1 s | 0 | |
| 92966d8 | 0f993cb | `ipni` | Process | 482,716 | 12.6 s | 0 | Right |
| 1f2b03a | def3fb5 | `compact` | Process | 428,210 | 8.1 s | 0 | Right |
| 92966d8 | def3fb5 | `compact` | `up` | 497,851 | 5.2 s | 0 | |

Status said `Healthy` within 15 s. Old gateways, and 1f2b03a's relay, went on without a restart. The third run had no takedowns, because the harness crashed.

*The way back* restored the backup with the old program and `--reindex`, and looked up a fifth of the hashes. It took `open --force`, since the lab's publishers were gone. It also **undoes every takedown**, as the old program has none.

## A refusal with the wrong status

After 2 of the 22 cuts of everything, both during a copy, one `find --all` failed all its lookups, 24 and 18, with `ErrTooLarge`. Each had begun in the first second after the restart. At a gateway that is a 502, where a 503 is promised. [An earlier check](independent-check.md#the-check-of-86befc5) met the same error once, and could not reproduce it.

A new reader that gets a layout with no estimate of the keys asks for 0 bits. A node that is behind refuses that by its own estimate, but leaves the estimate out of its frame. So the reader cannot lengthen its prefix, and takes the refusal for final. We found this by reading, and a test of the front shows it. The frames themselves were not recorded.

We first guessed that the estimate was too low. But in 20 restarts with no node copying, layouts had either none or a right one, and no lookup failed in this way.

A node now answers "unavailable" in a frame that has no estimate, which also serves old clients. With it, on c76f7dd, 11 more cuts during a copy gave no such failure and no wrong answer in 157,066 lookups. That alone is too few to prove it. Its test is `TestAPrefixIsCalledTooShortOnlyWithAnEstimateForALongerOne`.

## Not checked

- **Power cuts on separate machines.** Here all shared a kernel and a clock, and a disk never tore or reordered a write. The cuts in [machines](machines.md) are of an older commit.
- Stores above 100 MB a node, many contexts for one hash, extended providers, and crowded buckets.
- Plaintext on the wire, and whether a reader's traffic shows a takedown.
- TLS, balancers, the TypeScript client and go-libipni's, except for TLS in the lab's scenarios.
- Floods, quotas, changes of key, and a power cut during an upgrade.
