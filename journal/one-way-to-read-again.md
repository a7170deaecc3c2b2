# One way to read a chain again

## The problem

There were six ways to read a chain again: a refill, a reset after a fork, `reset --forget`, a deletion for silence, a wider policy, and a restarted chain. Five of them rewound a cursor and walked the chain into live state. The ledger forgot what it had decided, and then tried to work it out again from ranks, withdrawals and a dozen flags.

Three rounds of patches each added flags, and each following round of tests found more losses. Release f9691e9 still had nine such scripts. In one, `allow-publisher` wiped another provider's content with no fault at all. In another, a plain reset destroyed the only copy of an offline provider's content.

## The decision

A live chain is never rewound. Three mechanisms are left, and none forgets a decision and then guesses it.

| Mechanism | Serves | Keeps |
|---|---|---|
| A refill fetches only entries. | `reset`, a reindex, a deletion for silence | Every decision |
| A rebuild reads chains into a hidden draft, and swaps that in. | `reset --forget` | None |
| A list names what was rejected for want of a right. | `allow`, `allow-publisher` | All but those rejections |

A restarted chain is a new chain, applied on top.

## The draft

A swap must be one step, and a provider may have millions of rows.

| Option | Verdict |
|---|---|
| Key each row by advertisement and provider number | Every lookup of a row becomes a scan, on the path of all ingestion. Not built. |
| Store two values in each row and mark | Two rebuilds of one chain collide, and discarding one leaves its values everywhere. Not built. |
| **Give the draft a prefix, and run the same ledger code on it** | Chosen. Discarding is one range deletion. The swap lays the draft over the table, and upkeep moves the rows. Only one draft is moved at a time, so a second swap waits for that. |

The worker does likewise: a list or a rebuild is read by a second `Follower` with its own scope, on the goroutine of the live one. That pauses the live chain for the last stretch with no further mechanism.

**Order on a shared chain.** Rebuilt rows get new sequence numbers, while the other providers' rows keep theirs. An old head could then end its walk at a rebuilt row that looks recent. So once such a chain forgets any row, no fork may start from before the swap. We also considered reusing the live numbers. Swept rows have none, and the ties would collide in lists.

**What a rebuild leaves out.** At first a swap voided the old rows, and reset the chain's horizon. A stale head of an abandoned branch then looked new, and its removals wiped content that had been added since. The same held for the middle of that branch, for a mirror that served it, and for a publisher that was revoked and allowed again. Now a swap forgets nothing about replays. A void row marks its advertisement as left out, and is swept like any other dead row: not while it is recent, and never if it starts a stretch. Sweeping one raises the horizon to the swap, as on a shared chain, since rows do not say what they followed. A deletion and a reindex keep all rows, so they needed no change.

| Option | Verdict |
|---|---|
| Refuse every fork from before a swap | Simplest, but a short chain would need another rebuild for each real fork. |
| Never follow a void row | A rebuild that went back to a stale head could not go forward to the true one. |
| **Follow one only from where its provider last spoke** | Chosen. Nothing was then advertised in its place, so it undoes nothing newer. |

**Publishers that took turns.** A pass that compares the two providers would never end under steady ingestion. So each step of the draft compares the contexts that it touches, and the swap looks for a row of differences. Only touched contexts can be misordered. We first inferred that publishers had taken turns from the order of their live rows. The sweep can drop just those, so the live provider now records it.

## The refill

A plain reset lists its links in a space of their own, and leaves contexts, links and generations alone. So it needs no pause, and nothing waits for it.

We had meant a reindex to keep its generations. But nodes and fronts are sent new generations only in rising order, and contexts are stored by ID. Debts are already sorted by the age of their contexts. So a second pass over them hands out new generations in the old order, for a reindex and for a return from deletion alike. That keeps the order within each provider, which is what an answer relies on. The order between providers is not kept.

Deletion for silence now keeps the catalog's rows. That is the price of having nothing to guess when a provider returns.

## Lists

A list holds CIDs, and not whole advertisements: a stranger could otherwise store 64 KiB in the catalog with each rejection.

Wrong guesses, all found by a tester that did not write the code:

- Only a later advertisement on the same chain emptied a list. A listed removal then wiped what another chain had added since. Any chain counts now, as of the order that opens the list. Judged later, two lists of one provider would overtake each other.
- Each chain's list was read by itself, so a slow one could undo a later chain. A provider's lists now take turns by when each advertisement came. The price is that a stuck list holds up that provider's other chains, unless they mirror it.
- A fork dropped its abandoned items for good, though a chain may return to that branch. Forks are now kept, and followed back from the last.
- A rebuild went back to a stale head while the true address failed for 2 s. It now waits for each address that has served the chain.

Earlier releases kept only a mark for a rejection, with no order within a step. Converting those would need the chain itself. So when such a list is opened, the worker follows the chain back once, and only reads.

## Old logs

A killed member's table lags its log, so the new program must replay the tail under the old rules before it converts the table.

| Option | Verdict |
|---|---|
| Keep branches on the version in today's code | That keeps every flag that was to go. There were 61 such branches. |
| Refuse to start with an unapplied tail | The upgrade would need a clean stop, which no release promises. |
| **Freeze the old `Apply` in `ledger/legacy`** | Chosen, though [we had once rejected it](rules-in-the-log.md). Today's code has no branch on a version. The copy has no queries, and never changes. |

The price is that the new program decides nothing until every member runs it.

We recorded the logs of 789 ledgers from the ingestion tests of f9691e9, 23,996 entries in all, and replayed them. Every outcome and every final table was the same. Converting each at three points of its log raised no error. `testdata/recordings.zip` keeps a set of such logs, for the stories in `chain/stories_test.go`. To record more, run a story at f9691e9 with a `ledgertest.Catalog` that saves its log and rows.

`convert.go` returns rewound cursors to the furthest advertisement passed, and starts a rebuild for each provider that was not read back whole. Our first version let that rebuild do without a publisher that had not returned from its silence. That lost the publisher's content for good, so the rebuild now waits until it announces or is revoked.
