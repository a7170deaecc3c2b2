# Leads about the catalog's members that ended without a fix

A model that did not write the code looked into each.

| Lead | Outcome |
|---|---|
| Freezing the leader's region refused 9 of 24,462 lookups, and cutting off a zone 6 of 34,743. | The simulation repeats the first, and the second fits it. The leader and a node go together in the middle of a round. The next leader must finish that round, which waits 2.75 s for the lost node's lease, and a lookup in doubt waits only 1.5 s. Shorter leases would not outlast an election. [Lookups now wait longer](bugs/lost-region-refuses-changing-answers.md). |
| `TestPromisesHoldUnderRandomFaults -seed 7018` once answered no lookup in doubt. | It does not repeat, since every change deals the seeds anew. That check is of the run's coverage, and of no promise: readers follow up only one doubt in five. |
| In `rollback/torn-power-cuts`, starts cut off 4 or 5 torn ends, against none in one run of f9691e9. | No bug. The script tears writes on purpose, and checks that nothing acknowledged is lost. We did not look for why one run had none. |
