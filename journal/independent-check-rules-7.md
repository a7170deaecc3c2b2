# An independent check of copies, keys, upgrades and unequal groups

**Problem.** Local copies, readers' keys, rolling upgrades, `can-stop` and shares by capacity had been tested only by those who wrote them. So a model that wrote none of them listed the promises, taught [the recorded rig](../test/finds/record/rig/README.md) to judge them, and scripted faults where they meet. The rig's checker shares no code with the product.

**Outcome.** No acknowledged data was lost, and no answer had wrong content. Three bugs were found and fixed, of which one let a revoked key read. The fixes are by the same model, and nobody else has checked them.

| Bug | Seen in |
|---|---|
| [A copy could not follow an exporter over HTTPS.](bugs/copy-offers-http2.md) | The first run with a copy |
| [A revoked key got answers](bugs/late-node-prolongs-revoked-key.md) when a node and a front came back together. | `keys`: 10 of 49,983 barred requests |
| [A node that was cut off called ordinary lookups too large.](bugs/cut-off-node-gives-old-estimate.md) | `keys`, in the repeat |

## The promises

These are from the brief and [the manual](../docs/promises.md). Words in code are scenes or scripts of the rig.

| Promise | How it was checked |
|---|---|
| Acknowledged means visible; chain order; exactly the providers that advertised, or an explicit error | Every answer of every run, against the chains, with no grace |
| Acknowledged means durable | Kills, emptied and older disks, and restores. Then each server's entries are counted and summed, and every advertisement's status is asked. Failed syncs and power cuts only in the scripts below. |
| A takedown, denial or reset shows once its command succeeds. | Every answer |
| No plaintext on the read path | A search of the files and logs of nodes, fronts, exporters and copies, and of the archive and the export. Traffic was not searched. |
| The cluster recovers by itself; lookups outlast the catalog; a failed group blocks no removal. | `chaos.py`, `no-catalog`, `degraded`. Refusals during such faults are counted, and not judged. |
| Speed, scale, the cost of repeats and removals, isolation between users, what an operator can learn | Not checked |

The checker's faults name the new promises by these numbers:

| | Promise | How it was checked |
|---|---|---|
| N1 | A copy's answer is the whole truth at one position. | Every answer of a copy, across providers and orders; an audit of all its entries |
| N2 | It lacks nothing from 60 s before, or the copy refuses. | `copy-cut-off`: cut off, asleep, restarted, or behind an exporter that is cut off, for 75 s |
| N3 | It never goes back. | Through kills, and emptied and older folders |
| N4 | A copy follows moves, rebuilds, restores and an upgrade, and either exporter carries on alone. | `copies`, `rough-upgrade`, `chaos.py --copies 2` |
| N5 | A cache can only delay it. | One copy's cache spoils a tenth of its replies. No forged or replayed head was tried. |
| N6 | A new base has no entry of denied content or of a denied provider. | Every base is read with the rig's own decoder. |
| N7 | A key works once its command succeeds. | `keys`: a client and bare requests at each server |
| N8, N9 | A revoked key gets no answer, nor does a missing one on a private index. | `keys`: servers are cut off, frozen or rolled back across the order, and the catalog is restored. Gateways and relays too. |
| N10 | A copy whose key is revoked stops within a minute. | `keys` |
| N11 | An upgrade from ab2859b0 by the manual refuses nothing. | `upgrade`, with that release's gateways and relays |
| N12, N13 | The version rises only once all are new, and until then any process can go back. | `rough-upgrade`: kills and lost disks in any order, and the rise during a move |
| N14 | The migration and the deletion of rows lose nothing, and end. | `migration`: members copy the table or return from before the rise, and the leader dies or the catalog is restored. `queues`. |
| N15 | Stops that `can-stop` allowed refuse nothing. | `can-stop` stops all that is allowed, at once, while others refill. |
| N16, N17 | Shares follow capacities, several groups drain at once, and a move that would not fit is refused. | `unequal`, with nodes emptied and leaders killed |
| N18 | An announce that got 204 is not lost. | `queues`: 48 providers, no polling, and leaders and workers killed |
| | Floors and caps; that a copy's requests do not depend on its lookups; a copy's full disk or damaged files; pins; `raise-version`; a node at its capacity | Not checked |

## Can it fail?

`plant.py` put 36 errors into clean records, 16 of them for the new checks. All were caught. So were six bugs in throwaway builds:

| Planted bug | Scene | Faults |
|---|---|---|
| A copy answers for 80 s. | `copy-cut-off` | 7,724 stale answers |
| A base keeps half of what is denied. | The same | 6 |
| `can-stop` ignores groups. | `can-stop` | 12,276 refusals |
| The migration drops one row in 256. | `rough-upgrade`, `migration` | 21, 90 |
| An announce is answered before it is logged. | `queues` | 1 |
| Capacities above 300 MiB count as 300. | `unequal` | 12 |

**The migration's bug was missed at first.** A leader migrates and deletes nothing until it has led for a minute, and the scenes kept killing it. They passed without having reached the migration. They now harm only followers for that minute, and wait until rows are seen to be gone.

## The six releases

The committed tests have the cluster folders and backup of 92966d8 only, two archives, and publishers' folders of four releases. So each release was built, and `releases.py` had it write about 3,000 advertisements, a denial, a takedown where it has those, a backup and a publisher's folder. It was killed during ingestion. Today's program then opened the folders, restored the backup with a reindex, or restored the archive, and every later answer was judged.

All 14 ways held: the folders and backups of all six, and the archives of 949f21bb and ab2859b0. Each release ran in both formats, but not each way in both.

## The runs

All ran on six cores, three to five at a time, and partly beside CI.

| Commit | Runs | Lookups judged | Of copies | Barred requests | Bases | Entries audited |
|---|---|---|---|---|---|---|
| Between ec34f537 and 7500f937 | 42 | 3,502,903 | 110,267 | 53,942 | 99 | 110 million |
| dfa87bdc | 12 | 1,188,176 | 136,611 | 22,542 | 190 | 36 million |
| 5375eae9, with the third fix | 40 | 1,884,045 | 54,643 | 15,196 | 83 | 102 million |

Lookups include the 3 to 6% that were refused. The first row counts only the last run of each scene and seed.

On 5375eae9, the scenes ran at 300 lookups a second in place of 1,000, since the cores could not carry more. They were all 20 older scenes, eight of the nine new ones, and 12 of the releases' ways. `copy-cut-off` and the folders of 92966d8 and 1f2b03a began on dfa87bdc, and their program became 5375eae9's in mid-run. `chaos.py` ran on dfa87bdc with minorities, and in its wild mode only on 7500f937. go-libipni's reader and the TypeScript client were not among the readers. Later commits were not run.

Eight uncommitted random testers also ran, in ten runs: of the archive, moves, disk faults, damaged files, gateways, dense chains and the `publisher` package. All held on ec34f537, and again on dfa87bdc or 5375eae9. The gateways' tester first failed its set-up twice, since it gave `--archive` only to the members, and ran once the nodes had it too.

## What failed

- **`keys` still fails, in all four complete runs.** Beside a frozen server, 11 to 103 lookups were refused after up to 13 s, where the checker allows 6.5. The client's default timeout [grows while answers come slowly](../docs/client.md), and late replies probably count as that. This was not traced or fixed, and the limit stays. Since the fix, no run has answered a barred request.
- **Seven of the first eight runs on dfa87bdc failed,** with five clusters and CI on the six cores. One was `keys`. In the others, `provider reset` took over 150 s, a backlog over 180 s, or `upgrade` and `can-stop` refused 1,402 lookups and paused ingestion. Those two clusters began to refuse within the same second, so we take starvation for the cause. With the same seeds and the lighter load, all six held. `upgrade` and `can-stop` had also held at the full rate, with another seed, on an earlier commit.
- **Mistakes in the new scenes,** each corrected by their author:
  - `migration` gave a member its folder from before a restore, which the catalog rightly ignores. It also kept converting contexts, which goes before the migration.
  - `unequal` wanted shares within half a percent. The catalog rounds each capacity up by a MiB, which is more than that of a 12 MiB group. It now allows for that rounding.
  - `can-stop` once reached only nine stops in its time, and gave no verdict. It now goes on until it has ten.
  - `releases.py` judged statuses during a reindex, when they rightly go back to the backup's.
