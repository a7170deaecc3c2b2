# Behind the supplied nginx, one dead group slows the lookups of the others

**Found by** a model that did not write the code (`clients/dead-group-storms-nginx`).

**How it showed.** With TLS to the fronts and 1,000 lookups a second on one core, 42% of the healthy groups' lookups timed out.

**Cause.** nginx repeats each 503 at other fronts and closes its connection each time, and the client tries four times too. A front gives the same 503 for a dead group as for being cut off.

**Fix.** The supplied configuration sends `Hushdex-Repeats-503`. A server that is ready answers such a request with 504, in place of 503, when the nodes have failed. nginx passes that on and keeps its connection. It still repeats the 503 of a server that is not ready, which it must, since it checks no `/ready`. No connection was opened in 25 s after the group's death.

**Options.** nginx can choose by status only. A new status for everyone would have changed the lookup protocols. Without repeats, `least_conn` would prefer a front that refuses quickly.

**Cost.** Behind nginx, readers see 504 for a dead group. A server that is ready and cut off from one group is no longer masked by nginx, but by its readers' own tries until [it yields](bug-front-cut-from-one-group.md).

**Test.** `TestOnlyAReadyServerTellsABalancerNotToRepeatALookupOfADeadGroup`, and the script.
