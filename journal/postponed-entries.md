# A 404 only postpones

## The problem

Under `skip-missing`, a 404 was final once it looked trustworthy. Four fixes had each added a test for that: a grace for each block, another block that
the server must serve past caches, its `Age` header and a POST, and the agreement of every other address. Testers got round all four. A cache that kept one 404 for
10 s lost five hashes, or a removal (`chains/cached-404-skips-served-block`). A misrouted server that served one new head lost 20 of 20
(`chains/new-head-vouches-for-server`). A relay that came first sends the same bytes as a publisher with one dead address, so no test can tell those apart.

## The rule

An advertisement whose entries are missing is applied in its place, and its entries become a debt. It is not acknowledged until the debt is paid.
A removal of its context cancels the debt. An advertisement that is missing itself waits for the operator.

## Attacking it first

The plan was to reuse a refill's debts as they are. On paper that failed in these ways.

| Attack | What would have happened | What was built |
|---|---|---|
| A reindex | A refill's debts hide their provider, so one pruned deal would have hidden it for good. | Postponed entries have rows of their own, which hide nothing and outlast a reindex. |
| A context with no entries yet, and then a reindex | It would have been numbered when paid, and so counted as the newest. | It holds its place in the numbering. |
| A rebuild | The draft postpones, the live chain is paid and acknowledges, and the swap takes the content away. | No debt is paid during a rebuild. The draft may postpone only what the live provider still lacks. |
| A revoked publisher | A thief could have left debts, and added content after the revocation. | Each payment checks the signer's rights again. |
| Quotas | A refill is exempt. With the check added, one debt over the limit would have failed every step that it shared. | Each payment is a step of its own, and a refusal only ends that debt's turn. |
| Half-served entries | A reindex must bring back the pieces that lookups showed, and no more. | Those pieces are recorded as for any unfinished advertisement. The debt goes on from there, or starts again after a reindex. |
| Removal and re-adding | A late payment could have filled the new context with the old content. | A debt names the context's life. |
| `LastAdvertisement` | It counts as an acknowledgement. | It moves at the payment, unless a later advertisement has it already. |
| The payment is committed, but not visible | `in-progress` behind an acknowledged advertisement breaks the promise of chain order. | The state stays `skipped` until lookups show the entries. |
| A replacement by the `publisher` package | It takes `waiting` with a `Provider` to mean that the index hides everything, and goes on to remove the old content. | The state is `skipped`, at which it stops. |
| A replacement's notice | It let one 404 supersede an advertisement whose removal might never come. | That makes a debt too, also for wrong bytes. The state stays `superseded` until the payment. |
| A million pruned deals | With one back-off for a provider, a new debt waits a day, or has all the others asked for. A timer for each needs a write or memory for each. | See below. |

## Options

- **A new state, `postponed`.** It is the clearer word. But every released reader of statuses would wait for ever at an unknown state, and a refill that is given up
  already goes from `skipped` to `acknowledged`. The reason says what is going on.
- **Debts in order of their contexts,** as a refill's are. A removal then deletes them at once, but the young ones cannot be found. They are in order of time instead, and the sweep drops the cancelled ones.
- **The schedule.** A pass begins from a time, so it is one range of keys. How far back it goes follows from the highest bit in which the clock differs from the last pass.
  A worker keeps one time for each provider. A new follower, a new address or an operator's order for the provider starts a pass over all.
  Passes work for half a second and rest as long, so that new advertisements wait little.
- **Postponing in a rebuild what the operator had skipped.** It was built first, and it applied the metadata and addresses of an advertisement that the operator had given up. Such a skip is repeated, as before.
- **Rebuilding by itself once a missing advertisement is served.** A rebuild discards other decisions, so only the operator orders one.

## Wrong guesses

- The first schedule let every debt wait between half its age and all of it. Two older scripts, which end an outage after 10 s and look 4 to 7 s later, then found nothing.
  The last minute's debts are now asked for in every turn. The test with 1,500 debts bounds the requests for one at 40 on its first day.
- With one pass at a time, 500 old debts that failed kept a new one waiting. The last minute has a pass of its own.
- The one timer was first shared only among postponements. Inside a gap that must be one step, it then started afresh in every round, and the chain waited for ever. The random chains found that.
- One timer for any failure looked enough. A server that was down for 2 s then had its first 404 believed, which fails a provider's `Wait` for nothing. The timer notes when the 404s began.

## What it costs

One run on four shared cores, with 20,000 pruned deals on loopback: the backlog took 14 s. While the worker asked for them again, at 1,900 requests a second, the median
acknowledgement of a new advertisement took 0.03 s, from 0.02, and the slowest of 15 took 0.21 s, from 0.14. Once they were served, all were paid in 67 s.

- It was meant to leave fewer lines, and leaves 48 more: 184 fewer in `ingest`, and 232 more in the ledger, since a refill's debts would not do. The commands grew by another 82.
- A pruned chain needs `provider skip --drop-earlier` once. The command takes many IDs, and then touches only chains that wait at a 404.
- Content that moves to a postponed context is absent from its old context's removal until the payment.
- A misrouted server now has its backlog shown as `skipped` for a while. So has a refill that may be given up, which used to wait.
- A restore from a backup does not know that a debt was paid after the backup. It asks again, and `catalog open` does not wait for that.
- A debt that is over a minute old waits for the end of any pass over all, which takes hours for millions.

## A second look

A model that had not written the rule then attacked it. All of these were new with the rule.

| What broke | Cure | Other options |
|---|---|---|
| A mirror lacked entries and was revoked. They were never indexed, although the provider served them (`chains/revoked-mirror-strands-entries`). | Only the signer's rights count. | Asking whether the paying chain has come through the advertisement: a walk ends at any that another chain has applied, so nothing records that. A revoked host's debts can now be paid, but only with what the provider had signed, and the host could have served. |
| The order for many pruned chains applied a replayed old head, and removed content returned (`chains/bulk-skip-applies-replayed-head`). | It leaves alone a chain whose head may be old or of another chain. The automatic skip had these two tests, and they had gone with it. | |
| Ignoring long digests shifted the place in a chunk at which ab2859b0 had stopped. 20 good hashes were lost (`chains/upgrade-shifts-place-in-chunk`). | Another hash of the piece is repeated in their place. | Starting unfinished advertisements again at the rise counts them twice toward the quota. |
| `PassedOver` fell to 0 before lookups showed a payment, and a rebuild could acknowledge one early. | The provider's row has the position. | |
| A server that needed 12 s for a block was never waited for (`chains/slow-server-never-pays`). | A pass stays at a debt whose answer may come, for up to 15 minutes. | |
| At 0.3 s a request, a turn began four requests and used one: 83 of 1,000 debts were paid in a minute, with 380 requests. | A turn finishes what it has asked for, and keeps its window. All 1,000 were paid in under 44 s, with 1,033. | |
| Repeats of one link each counted toward the quota, and a refusal had no reason in the status. | Both are mended. | |

These held on real processes, in both formats and after an upgrade (`chains/postponed-cases`): a removal and a new addition, a takedown, a denial, a fork, small and large contexts, a reset, a rebuild, a deletion for silence and lost workers.
No wrong body ends an advertisement: empty, cut short, HTML or 20 MiB. Of 23 planted bugs, the Go tests missed 10. They now catch all but one, which only delays the pass at a new address.

With 100,000 debts, in one run on four cores of a busy machine:

| The publisher | Requests a second | Cores of the catalog, and of the workers | A new advertisement's acknowledgement: median, slowest |
|---|---|---|---|
| Has no debts yet | 2 | 0.04, 0.01 | 0.06 s, 0.07 s |
| Answers 404 at once, during a pass | 2,250 | 0.21, 0.20 | 0.23 s, 0.51 s |
| Needs 0.25 s for every answer | 43 | 0.07, 0.02 | 1.4 s, 1.5 s |
| Never answers for those entries | 4 | 0.06, 0.01 | 0.09 s, 21 s |

A round waits for its requests, which explains the last row (`chains/silent-entries-hold-up-chain`). It now waits for a debt only as long as the address usually needs,
and leaves the request going for a later turn. With 3,000 debts that gave 0.45 s and 1.4 s. Ending the wait at an announce would have let a busy chain keep a slow server's debts unpaid.
A server that is slow for every answer still holds up new advertisements for 10 s in each turn.
