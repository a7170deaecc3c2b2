# Bounding what uploads can take

[Small contexts](small-contexts.md) made an entry up to 37 times as large, and the limits still counted 28 bytes. The quota of advertisements had also risen a thousandfold.

## A conversion could fill the disks

It waited only for a group that had spent its reserve. Free space alone is no guide either: a node first keeps one override for a context, and merges copy that to its entries up to days later.

| Option | Verdict |
|---|---|
| Wait below a share of the disk | Blind to the copies still to come, and it would stop a small index on a large, shared disk. |
| Assume the limit for every override | With a limit of 16,384, one step would need 16 GiB free. |
| **The ledger counts what its steps add, and each node reports its overrides and its spare room** | Chosen. The leader multiplies them. |

A node that is down has not said what it has, so the conversion waits for that too. The step carries the leader's permission, so the sweep goes on meanwhile.

## A bucket could hold 80 MB of one provider

| Option | Verdict |
|---|---|
| Count bytes toward the crowding quota | The deepest public block, in 26,000 contexts, would count as 160,000 entries and stop its honest provider. New metadata would also get around it. |
| Make all of a crowding provider's later contexts large | One popular block would put 100 million records on every node. |
| **Make only those large that have an entry in the crowded bucket** | Chosen. Nothing is refused, and 2,000 copies of the largest record are about the 2.4 MB that f9691e9 allowed. |

The sample of one entry in 4,096 cannot see 2,000, so small contexts have a second one, of one in 128. An alias is sampled as one more entry. In the tests, which are scaled down 16 times, all 600 contexts of one block had a copy before, and about 128 do now.

A conversion has no keys to go by, only each context's first bytes. It leaves large the contexts in a 256th of the key space that the provider crowds. A provider that had hidden its bucket among other entries before the conversion still gets all its copies.

## Admission

A step of 2 MiB could be 70 MB in the stores, and all that may be unpublished 2.4 GB, against a reserve of 256 MiB. The leader cannot know a step's records before it is applied. Counting the worst case throughout would allow one chain 680 uploads a round. So a step counts with the worst case until it is applied, and then with the truth. Workers end a step by its stored size too.

The quota of hashes still counts hashes. At 10 trillion it never guarded a disk.

## Endless chains

A quota of all advertisements ever cannot be both safe and enough: 1,000 a second pass a billion in 12 days. It now counts those whose rows the catalog still has. A billion admits 100 million contexts with nine renewals each, and any amount of churn.

No quota of that size protects a disk, and none ever applied during a walk: at f9691e9 too, a chain without a start wrote a row for each advertisement, until its spool had 8 GiB. So:

- A chain marks a million advertisements as queued, and then only a million waypoints, until it next reaches its head. That is about 330 MB.
- A spool may take twice what its disk still has free. One stranger gets two thirds, and each further one two thirds of the rest. A fixed floor of free space would have let the first block every honest backlog.
- Providers' steps wait once most members' disks are nearly full, so that the operator can still deny one. A stranger whose head keeps moving can bring that about on disks of under about 300 GB, so an open index should still lower the quotas.
