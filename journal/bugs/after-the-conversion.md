# What the conversion and a restore missed

A tester read [the new ways to read a chain again](../one-way-to-read-again.md) from the side of nodes, upgrades and restores. The chain logic held. The bugs were where two of those meet.

| Bug | Cause | Fix |
|---|---|---|
| A denied extended provider stayed in answers after an upgrade from 92966d8. | The conversion rewrites every provider, and sends nodes nothing. Yet it recorded the denial as sent, so the refresh found no difference. | A restore or a conversion leaves that field alone. |
| After a restore, a swap dropped a publisher's content, and undid its removals. | `--keep` brought a right that was given since the backup, and the converted rebuild got no part for that publisher. | `KeepPolicy` brings rebuilds in line with the policy. |
| After `catalog open --force`, removed content showed. | An erased provider has no number, so opening did not hold it back. Its swap then showed it as of the backup. | A swap holds back a provider that had no number, as a first advertisement does. |
| Removed content showed after `deny`, `catalog open` and `allow`. | A provider that is hidden was held back if its chain had not caught up, but not if it had and was in doubt. | Both hold it back. |
| `catalog open` refused for ever. | It waited for the rebuilds of providers that an earlier release had deleted long ago. | Those count as hidden until a publisher is followed. |
| It also refused after an undone rebuild was repeated. | The doubt is set on revoked publishers' chains too, and the swap cleared only those that it had read. | It clears all. |
| Every step read every waiting rebuild: 95,496 bytes beside 200 of them, and 3,795 alone. | An upgrade leaves one for each deleted provider, and they were found by a scan. | A chain reaches them through its providers. |
| An erased provider waited at each missing block, even under `skip-missing`. | Rebuilds ignore that order, so as not to drop what lookups show. | A rebuild of erased providers heeds it, since they show nothing. |
| An erased provider whose publishers had taken turns came back without some content. | Its rebuild counted as accepted, since there was nothing to compare with. One that was partly back compared only the contexts that it had. | It asks, unless the old rows show that each publisher had stopped before the next began. A missing row counts as doubt. |
| A removal was passed over, and later advertisements were acknowledged. | A chain that was rewound before f9691e9 got its last head as its cursor. That head may never have been applied. | The chain waits until the providers that show are rebuilt, and those rebuilds cannot be cancelled. |
| Removed content showed. | That head may also be stale, and a hidden provider was rebuilt only up to it. | The rebuild must pass the last advertisement of every provider on the chain. |
| What had been rejected was never applied. | A chain that had once been reset took a later `allow-publisher` for that reset, and was not read again. | A chain that has rejected anything does not trust that record. |

The last four are cases of `operator/upgrade-cases`. For a guessed cursor, we considered always waiting for `reset --forget`, as after 92966d8. That would stop each such chain until an operator came, though the guess is nearly always right.

## Left as it is

- `/metadata` does not answer for 10 s more for a context that a swap drops (`clients/swap-drops-metadata`). The swap names only a provider number, so a node would have to search all records, or keep the old view. It takes a lookup by IPNI's own reader that spans the swap, for a hash that changes contexts with it.
- On a shared chain, any provider's rebuild ends the doubt about an undone one. Asking for all of the chain's providers would have the operator forget decisions that nobody meant to drop. The manual says to repeat every such order.

## At scale

One provider had 212,697 contexts and 2 million hashes, on three nodes that shared six cores of a busy machine with the rest of the cluster. Another provider advertised up to five times a second. Each row is one run, but for the reset's two.

| During | Took | The other's acknowledgements: median | Slowest |
|---|---|---|---|
| The first load | 82 s | 0.06 s | 0.6 s |
| `reset` | 92 and 97 s | 0.17 and 0.15 s | 5.8 and 7.2 s |
| `reset --forget` | 93 s | 0.06 s | 0.7 s |
| A deletion | | 0.06 s | 0.2 s |
| The return | | 0.10 s | 0.4 s |

A reset's entries are all repeats. A node reads its disk for up to 16 entries of each context, one context after another, and other providers wait behind that.

## Pacing a reset

The catalog limits what is unpublished in bytes, so over 50,000 small contexts could queue there. A worker now sends a page of 1,024 only once the page before the last is published.

One provider had 60,000 contexts of 30 hashes, on three nodes with 2 MiB of cache. The six cores were overloaded by other tests, and the last run had more of those beside it. The runs are in order.

| Worker | The reset took | The other's acknowledgements: median | Slowest |
|---|---|---|---|
| Old | 84 s | 3.8 s | 10.3 s |
| New | 72 s | 1.9 s | 3.9 s |
| Old | 93 s | 3.5 s | 10.9 s |
| New | 63 s | 1.8 s | 3.0 s |
| Old | 92 s | 3.4 s | 14.6 s |
| New | 175 s | 3.6 s | 9.9 s |

Not tried: having nodes read for many contexts at once, which would remove the cause.
