# Going back in time

## The problem

The archive repeats a mistake as faithfully as anything else. After a stolen key has removed a provider's contexts, only the provider could bring them back. We want a separate index as it was before, which undoes no takedown and cannot harm the original.

## How the new nodes get their entries

| Option | |
|---|---|
| They read the original's archive, as first planned | The bytes go straight to the nodes. But the catalog and the refill, our riskiest code, would need a second archive with other keys and another cluster ID. The original may expire the copy meanwhile, and the new index has no backup until its first copy. |
| Copy the objects inside the store | No bytes pass through us. But each object names its cluster and its place under its encryption, and that check is what finds foreign objects. |
| **The command writes a new archive** | Chosen. The rest is an ordinary restore of everything, and no node changed. |

The price is that the whole index passes through one machine, three times with the reading back. At the 3.8 TB of 120 billion entries and 1 GB/s each way, that is two hours. This is computed, not measured.

The command replays the table up to the point, and then extends the log as a leader would: the takedowns, the ledger's urgent upkeep, a shard map and a publication. A refilled node answers only from the published position on, so no lookup can fall between the old state and the takedowns. Having the new leader send them would have needed a closed index, and `catalog open`.

The cluster gets a new ID, since it uses generations and positions again, and readers hold records by those. It keeps the sealing secret, which the entries need. No key or nonce depends on a generation or a position, so none is repeated for other plaintext.

## Later commands

We planned a flag that names the takedowns to undo. It is not needed: a denial only hides, so `allow` on the new index undoes it without loss. One rule is left. What takes something away is kept, and what gives is not, since a stolen admin credential's `allow` may be the mistake.

The new index would fetch the mistake again at its first poll. Telling operators to start no worker is no safe default, and `up` starts them all. So the table says that ingestion is paused.

## How far back

Expiry keeps the newest copy that is older than the window, the one that will take its place, and the newest. With weekly copies, a window of up to a week keeps two, which the store needs room for in any case. We took four days, so that Friday can be undone on Monday.

## Wrong guesses

- We kept the original's panel, as a reindex does. The new index then waited 39 s for seats that belong to a running cluster, and its fronts with it. It now starts with none.
- The search for a point took a missing segment for the expired end of the log. So damage after the point hid the point. It now knows where the log must begin.
- Expiry paired each copy of the entries with a table by their first segments. While a group is degraded, every new table has the same old first segment, so the one that was kept could be too new. It goes by the table's last segment now.
