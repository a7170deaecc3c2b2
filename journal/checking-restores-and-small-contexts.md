# Checking the promises with restores, degraded groups and small contexts

**Problem.** Small contexts, degraded groups, the archive, relayed copies of the records and the new resets all came after f9691e9. A model that wrote none of them checked the promises under faults. Its only change to the product was [one checksum](#three-mechanisms).

**Result.** No answer was wrong, nothing acknowledged was lost, and no plaintext was found. The last runs were of b86809f1, which has the code of c608507f. All were on one shared machine.

## Method

[The rig](../test/finds/record/rig/README.md) records every advertisement, status, operator command and lookup, and judges that record afterwards. Its checker used to excuse missing content during a reset, and no longer does.

The readers were Go clients, `find`, gateways and the TypeScript client, directly and through relays. The faults were aimed, after reading the code for repairs and overrides. Meanwhile content was taken down and, in most runs, contexts were converted and providers reset, rebuilt or cancelled. Some runs, two of them at b86809f1, used a build with small buffers, so that stores flush and merge often.

| | Runs | Lookups | Refused | Wrong |
|---|---|---|---|---|
| The rig, before b86809f1 | 26 | 2,657,365 | 233,818 | 0 |
| **The rig, b86809f1** | 10, all passed | 599,753 | 42,044 | 0 |
| The lab, before b86809f1 | 61 scenarios: 4 failed, and we stopped 3 | 5,313,459 | 64,633 | 0 |
| **The lab, b86809f1** | All 76 scenarios, and all passed | 2,118,508 | 101,911 | 0 |

The rig's last runs had 36,313 advertisements and 276 recorded commands, and audited 28 million entries. The lab's last runs used format `compact`, and a quarter had fronts. Six scenarios then also passed with `--all-readers`.

### Can the check fail?

| Planted | Caught |
|---|---|
| 20 errors in a record | All |
| A build that drops overrides which files still need | 1,207 violations |
| A build that leaves removals out of the archived log | Over 1,400 violations |
| A build that drops overrides while it copies | **No,** in three runs. [A later scene catches it](gaps-in-testing.md#the-rigs-missed-bug). |

## Verdicts

| Promise | Verdict | Under what |
|---|---|---|
| Acknowledged means visible, removals too | Held | Every run, with no grace period |
| Acknowledged means durable | Held | Kills, partitions, and lost or older disks |
| Chain order | Held | Every run. No chain had a fork or a second publisher. |
| A correct and complete answer, or an error | Held | Every run, also with stale copies of the records |
| No plaintext on the read path | Held in part | Files and logs of nodes and fronts, and the archive. Traffic and memory were not searched. |
| A takedown shows once its command succeeds | Held | Also with a group down |
| Conversions of small contexts change no answer | Held | Also during copies and moves |
| No reset, rebuild or cancellation hides a hash | Held | Sampled under ingestion and faults |
| A failed group does not block removals | Held | Two nodes down and then three, with one disk returning |
| The archive restores a group, the catalog or everything | Held | With no provider up. Other restores met a second fault. |
| Going back in time | Held at 75f4336c | One run. Readers of the same URLs got `ErrMixedIndexes` for a few seconds, as documented. |
| Lookups go on while credentials are replaced, or groups added | Held | Readers with several URLs had no refusal. |
| A minority of failures stops nothing; recovery needs no operator | Held | The lab's longest recovery was 6.4 s. |
| Lookups continue without the catalog | Held, but weakly | See below. |
| Users are isolated; overload is refused | Held | The lab's `crowded-hash`, `hanging-publishers`, `churn` and `overload` |
| Latency, scale, the cost of repeats and removals, what a relay hides | Not checked | |

**Without the catalog, most lookups can be refused.** Six outages in one run refused none. Another refused 80% until the restored catalog made its next change visible, and two earlier ones refused about 45%. We took that for a round in doubt, and [later found why that was so frequent](bugs/outage-leaves-a-round-in-doubt.md). The rig has eight providers and two contexts that fill most buckets, and both kinds of record had just changed. [Promises](../docs/promises.md) had said a quarter, and now says that it can be more.

## What failed on overloaded cores

These came before b86809f1, at load averages of 110 to 375. None gave a wrong answer. The lab's four passed at b86809f1, on cores with less other work, and no limit was changed.

| Run | Failure |
|---|---|
| `churn` twice, and `reset-flap` | Not over in 6 minutes. These had `--all-readers`, and their later passes did not. |
| `crowded-hash` | The client refused 300 lookups as overloaded. |
| `reset-forget`, and three runs of the rig | A rebuild made no progress for 60 s, or took over 150 s for a few hundred advertisements. |
| Five runs of the rig | Lookups took over its limit of 6.5 s. In one, the cluster refused most lookups for three minutes, until its load fell. We did not find why. |
| One run of the rig | A relayed app got "too large" 13 times, just as a tiny index had taken a bulk load. |

The slow rebuild may be a real weakness. By reading, it gets 2 s after each round of the live chain, and spends that walking to the newest goal before it applies its backlog.

## Three mechanisms

| | Finding |
|---|---|
| A worker's `last-panel` | **One flipped bit made all changes wait for 16 minutes,** with `--outlast 15m`. The file now has [a checksum](bugs/rollback-goes-unnoticed.md). |
| `admission/futility.go` | Nothing, in 400 random schedules. It served at most one late job in 64 for the first 30 s, and never over half. |
| `route/heat.go` | It counts repeats across keys, so many keys that are each asked twice look hot. That costs a lookup 12 ms at most, and was left. |

## Changed tests

| Test | As strict as before? |
|---|---|
| `TestWithoutTheCatalogTermsEndAmidRandomFaults`; the block cache's planted fault | No. Each [got a second test](unreliable-tests.md). |
| `store/scrub-never-wraps` | Yes. It fails with the bug put back. |
| Relayed POSTs on a narrow link | **No, and it cannot be.** The client now sends exactly 62 and 77 where the limit was 40, [for privacy](sealed-streams.md). |
| The chain generator, by reading | Yes, but for one new case. After an accepted rebuild it allows any order of whole chains, where the manual names one. |
| `record/replace-wait-early`, the fuzz bound, `onSockets`, `raftlog/crash_test.go`, `TestOrdersThatTheArchiveLacksAreNotUndoneSilently`, by reading | Yes, though `onSockets` now allows memory to be freed 30 s late. |
| `records/relayed_test.go`, by reading | It checks a changed rule: a copy in use is never given up. |
