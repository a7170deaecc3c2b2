# A node that woke from a pause kept its lease after hearing that it had ended

Found by a model that did not write the code, in checking [the argument about paused clocks](../stated-limits.md#a-machine-that-is-paused-with-its-clocks).

**How it showed.** That argument said that stale answers last until the catalog's next notice. They did not end there. A node that was told of a visible position past its own log went on answering until it had fetched that log, or for the rest of its 2.5 s.

**Cause.** The leader only declined to renew the lease, and the node doubts only changes that it has on disk.

**Fix.** Nothing becomes visible past the log of a node with a lease. So a node that hears of such a position gives up its lease at once, with any grant still on its way, and logs an error. It reports twice a second, so stale answers now end within half a second and a round trip, if it reaches the leader. That costs nothing while clocks run.

**What is left.** We could not refute the rest of the argument:

| Idea | Why it fails |
|---|---|
| The leader waits longer for a silent node | A pause has no bound, and a dead machine is as silent. |
| An archive or a worker as the witness | The node must still hear from it after the lookup has arrived. |
| The node delays each answer | The partition that hid the pause can outlast any delay. |
| Shorter leases | They shorten the time, and make every election stop lookups. |

Only a round trip to another machine, between each lookup's arrival and its answer, closes it. That is possible, but it ends the promises of 40 ms across regions and of lookups that do not depend on one process. We did not build it again.

**Tests.** `TestALeaseEndsAtTheFirstWordOfAPublicationThatPassedItOver`.
