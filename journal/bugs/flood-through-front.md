# One address that flooded a front got others' lookups refused

**Found** by the lab's `overload`, and listed as open in [spare work](../spare-work.md#a-flood-stays-on-its-own-streams).

**How it showed.** `guards/flood-through-front`: 64 connections of one address each kept a POST of 256 lookups under way, and 25 of 309 lookups from other addresses got 429. In the simulation, others' lookups failed in 4 seeds of 32.

**Causes.**

- A node took a front's stream for one reader, and refused its late lookups whoever had sent them. A flood got streams of its own only with over 1,000 lookups on one stream or in one POST.
- A node refused everyone once most readers were late. Each of a flood's connections had a vote in that, and on a node that pauses, as under a CPU quota, every reader is late. The flood then supplied the backlog that made refusing seem worth it.

**Fix.** A front [names the readers](../naming-readers.md) that have over 4 lookups open, and the node gives each a share. It counts a flood by address too. An address with a backlog has no vote on the others, and nobody is refused for others' lateness unless 8 are waiting.

The script then had no refusal in any variant, and the simulation none in 64 seeds. Its test allowed 5% after three seconds, and now allows none at any time.

**Tests.** `TestAFloodThatIsForwardedFailsOnlyItself`, `TestAFloodGetsNobodyRefusedWhoIsLateForAnotherReason`, `TestAFloodOfNodesUnderACPUQuotaFailsNoOthers`.
