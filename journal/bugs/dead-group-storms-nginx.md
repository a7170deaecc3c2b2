# Behind the supplied nginx, one dead group slows the lookups of the others

**Found by** a model that did not write the code (`clients/dead-group-storms-nginx`).

**How it showed.** With TLS to the fronts and 1,000 lookups a second on one core, 42% of the healthy groups' lookups timed out.

**Cause.** nginx repeats each 503 at other fronts and closes its connection each time, and the client tries four times too. A front gives the same 503 for a dead group as for being cut off.

**Fix.** The supplied configuration sends `Hushdex-Repeats-503`. A server answers such a request with 504, in place of 503, when the catalog says that the group is down. nginx passes that on and keeps its connection. It still repeats every other 503, which it must, since it checks no `/ready`. No connection was opened in 25 s after the group's death.

**Options.** nginx can choose by status only. A new status for everyone would have changed the lookup protocols. Without repeats, `least_conn` would prefer a front that refuses quickly.

**The first fix had a bug**, found by a model that did not write the code (`clients/node-cut-from-group-gives-504`). Any server that was ready gave 504, so nginx stopped masking a node that only itself could not reach a group.

**Cost.** Behind nginx, readers see 504 for a dead group. The storm still comes for a second after the death, and while the catalog is down too.

**Test.** `TestABalancerIsToldNotToRepeatOnlyALookupOfAGroupThatIsKnownToBeDown`, and `TestAFrontThatIsCutFromOneGroupYieldsOnlyToOneThatIsNot` for the catalog's word.
