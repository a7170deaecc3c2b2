# A delayed query multiplied its own delay

## The problem

The lab's fault schedule stalled three times under the race detector, on a machine with seven times more work than cores. Each time the whole cluster had just restarted. Lookups were answered and the catalog had a leader, but for over a minute nothing was acknowledged, and announces or `provider status` timed out. In the one run whose logs we read, the log grew by 76 entries in 140 s.

All of those need a query to the ledger. A client sends a query again every second, and gives up after eight. The leader ran every copy, also when its caller had gone. So a query that waited 8 s ran eight times, and its caller then asked anew. A leader with an eighth of its time taken by queries could never work off such a backlog. A restart, a slow disk or a few long listings could start one on any cluster.

## Options

| Option | |
|---|---|
| Clients back off | Lessens the copies, but a lost message then costs more time, and the leader still works for callers that have gone. |
| A shorter queue than 4,096 | No length suits both quick queries and slow ones. |
| **A query runs once, and only while its caller waits** | Chosen. The leader ignores a copy of a query that it holds, and skips one that has waited for a client's whole timeout. A lost reply is still asked for again. |

## The result

In the simulation, a query that was held up for 5 s ran five times, and now runs once. With a delay of 11 s and one new try, eleven ran, and now one does.

That this caused the three stalls is inferred from their symptoms: we took no profile of one. In one pair of runs side by side, the old program stalled at its second restart. The new one had stopped before that, since starved nodes refused 75 lookups. In a second pair, on a less busy machine, both passed six restarts.
