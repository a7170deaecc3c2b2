# Terms: peer leases that end

Superseded by [the panel](panel.md).

## The problem

[Peer leases](peers.md) renewed for ever. A pair or group that was cut off answered from the past once the cluster went on without it.

Three things cannot all hold:

1. Nodes answer for ever while they hear nothing from the catalog.
2. The cluster acknowledges again by itself after every node of a group has been rebooted or moved.
3. No answer is from the past.

To the nodes, a catalog that is down looks like one that is cut off. To the catalog, a rebooted group looks like copies of a group that is cut off. We gave up the first.

| Option | Verdict |
|---|---|
| Go on only after proof that the old processes have ended, or the operator's word | Not built. A power cut leaves no proof, so each would need an operator, and a mistaken one would bring the bug back. |
| Take the same address and a folder with shards for a restart | That was the rule, and a snapshot at the same address defeats it. |
| Have a restored catalog tell the old nodes | Not built. It fails across the very partition that leads to a restore. |
| Bound only pairs | Not built. It leaves whole groups, with a restore or with second processes. |
| A term for every process, which the catalog waits out | Built |

The term is 35 s and the wait 40 s, so that recovery stays within a minute. Two rules keep ordinary faults cheap:

- A majority of the members that has no leader renews terms. That covers members that are cut apart, or one lost and one restarted. They tell any leader that was there all along.
- A process that holds its predecessor's folder lock or mesh port, in the same boot, has shown that the predecessor has ended.

A third came from a tester. Nodes that were moved in turn left processes with running terms, so the third's death stopped acknowledgements: see [that bug](bugs/rolling-moves-stall.md).

One rule then replaced three guesses by address: when a pair has ended, when a paired name may move, and when automatic replacement must hold back. Two waits that needed an operator now end by themselves.

## What it costs

- With a majority of the members down or out of reach, lookups stop after 35 s. They had no limit.
- After a whole group or pair is rebooted or moved at once, acknowledgements wait 40 s. Lookups do not. The same goes for a restore whose nodes have moved.
- So they do if a group's three machines are rebooted or lost in turn within 40 s, for what is left of that time.
- [Every restore takes 40 s](bugs/restore-misses-latecomers.md).
- A member with an empty folder [renews no term](bugs/empty-member-ends-terms.md).
- After all leases have run out, a new leader waits up to 2.75 s for a node that is down before any answers.
- [Former members](bugs/former-members-renew-terms.md) renew none either.

## What is left

- A majority of the old members that is left running keeps its nodes answering, as any live catalog would.
- A copy of a running machine with its memory has the same boot.

## Checks

`internal/sim/models/terms.pml` has 6.1 million states and no error, and each of its eight shortcuts fails. Its first two forms, with a full second process and peer leases of two ticks, did not finish in the minutes that we gave them.

The model has no members, so only the simulation checks [empty ones](bugs/empty-member-ends-terms.md) and [the count of a silent process's term across elections](bugs/elections-restart-wait.md).

A pair that has ended by time cannot just be dropped. A term renewed before the log drops the pair would revive it, so its processes are asked to leave as well. That is the model's `REVIVE`.
