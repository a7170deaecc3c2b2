# A front tells nodes whose lookups it passes on

A node can refuse only the right reader's lookups if it can tell readers apart.

| Option | Verdict |
|---|---|
| A lower threshold for the floods' streams | An honest gateway then shares them with the flood, and is refused with it. Not built. |
| Name every lookup | Lookups of a hot key could no longer share a query, and each app's would be a job of its own at the node. Not built. |
| Name a reader once it has been refused, and ask again | An overload by a hot key would then cost more for as long as it lasted, and so might never end. Not built. |
| **Name an address or connection while it has over 4 lookups open** | It needs no memory of refusals. What stays unnamed is at most 4 lookups an address. |

Named readers lie under their stream's share, so that all floods together get no more than the streams that they travel on.

We tried to drop the rule that a flood stays on its own streams for 3 s. Others' lookups then failed in 32 seeds of 64, probably since a node with a tenth of its time has less for each of five readers than the honest gateway asks. That each refusal renewed those 3 s no longer mattered in any seed, and is gone.

**Costs.** A gateway behind a front shares a hot key's query only with itself. A request for many named readers is as many jobs at the node. Neither was measured.

**What is left.** A disk may have 256 reads under way before a node learns that it is slow. Below about 170 reads a second those take over 1.5 s, and whoever waits meanwhile is refused.

**A wrong guess.** The first test still refused others now and then, and we blamed that depth. Its model of a disk gave reads no cost, so no reader's turn ever ended. A wait for the disk now costs one read at least.
