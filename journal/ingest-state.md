# All of ingestion's state is in the ledger

**Partly superseded:** expiry is off by default, see [silence](silence.md).

## The problem

Any ingest URL must take any announce and give the same true status, a 204 must survive a crash, and two workers may believe at once that a chain is theirs. What IPNI's users ask for most is to know where one advertisement stands, also while it is the 70,000th in a queue.

## Options for status

1. **Ask the chain's owner.** The ledger knows only what is applied, and the owner looks in its spool for the rest. A CID does not name its publisher, so every worker would have to be asked, each would search every spool, and the answer would be "unknown" for as long as a dead worker's successor was walking.
2. **Mark queued advertisements in the ledger.** A walk commits the CIDs that it finds, 256 to a step. Built. It costs one write and one delete for each advertisement. During a walk, a catalog member spent 0.39 s of 20 on it. Workers now say only one thing to each other: "look at the ledger".

A mark is never swept. It holds only while its position is later than the last time that the chain reached its head, so marks on an abandoned branch lapse by themselves.

Polling for status turned out to be real load: with 420 providers waiting on a bulk load, serving it was 13% of a worker's profile and queries were 13% of the catalog leader's. Requests that wait now share one query. Stretching the pause between shared queries from 5 to 20 ms took the workers from 0.79 to 0.66 cores under `fresh --quick`, and did nothing for the catalog (1.48), which we had expected to gain most.

## The token is not a counter

Steps are pipelined, so a worker sends step 2 before it knows the fate of step 1. With a version number, a loser's step 2 (from 1 to 2) would fit the winner's step 1, and put the second half of one worker's cut after the first half of another's. The token is a random session and a step number. The operator's orders set it too, so a change of policy fences whatever was planned under the old one.

A step is all or nothing. We first meant to let the ledger apply a step up to the op that it refuses, which needs no write buffer. But ops of one context share a sorted run, so a later advertisement's hashes would have come in with an earlier one's. Instead the refusal names the op, and the worker cuts there next time.

## Where a walk may stop

"At any advertisement that is already applied" is wrong once a chain has two providers. Provider Y serves the shared chain up to its own advertisement. X's earlier ones are rejected, since Y cannot speak for X, and Y's is applied. The rightful publisher's walk then stops at Y's, and X's content never appears. So a chain in which the policy has rejected anything is flagged, and what it applies ends no other chain's walk.

Going past applied advertisements has its own trap: an older one may then be applied after a newer one of the same provider, and undo a removal. A walk remembers whose applied advertisements it has passed, and rejects their older ones.

A head served at a newly announced address may only extend the chain while the known address still answers. Signed heads never expire, so otherwise anyone could replay the head of a chain that the provider abandoned before we knew it, removals included. The price: a provider that moves, starts a new chain and leaves its old server running is not followed until the old one stops.

## What the tests found

The model test runs two providers through lost, late and repeated steps, failed fetches, stale workers and second publishers, and after every step demands a state that chain order allows.

- An invalid advertisement showed as `waiting` when a second publisher was stuck fetching it. The status took the most hopeful of all publishers' marks. A defect of the bytes themselves now wins.
- A plain test found that `LastAdvertisement` could go back. The ledger is not told what is published when it applies a step, so a provider keeps its recent milestones and a query picks one. With the list full we replaced the newest, which could already be published. Now a full list refuses the step.

A review with real processes found three more, all in what a worker keeps between rounds:

- It trusted its backlog whenever the chain's token was of its own session. If the catalog had gone back to an earlier one of its steps, it jumped over those that were lost. It now also demands a step no older than the last that it saw commit.
- It kept its sealer when the cluster was made anew beneath it, and its entries were acknowledged and never opened. Each step now carries a fingerprint of its sealer.
- It threw an interrupted walk away at the second failure if the head had moved, so a growing chain with a flaky publisher never started. It now gives up only a walk that makes no progress.

## Quotas count what is sent

The ledger never sees a hash, and only nodes can tell a repeat. So the quota counts repeats again. The first default, 100 billion, would have stopped a provider with a quarter of the network in seven weeks. Exact counts would need every group to report what it kept, for a limit that is meant for abuse.

## Expiry uses no wall clock

A worker whose clock is stepped a month ahead, or a cluster that was off for a month, must not delete providers at their first failed poll. Silence is the sum of monotonic time between failed polls, each counted as two poll periods at most.
