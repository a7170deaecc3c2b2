# Behind the supplied nginx, one dead group slows the lookups of the others

**Found by** a model that did not write the code (`clients/dead-group-storms-nginx`).

**How it showed.** With TLS to the fronts and 1,000 lookups a second on one core, 42% of the healthy groups' lookups timed out.

**Cause.** nginx repeats each 503 at other fronts and closes its connection each time, and the client tries four times too. A front gives the same 503 for a dead group as for being cut off.

**Fix.** None yet. nginx must go on repeating the 503 of a front that is cut off, since it does not check `/ready`. A ready front would need another status for a dead group, which changes the lookup protocols. The supplied HAProxy configuration holds at this rate.

**Test.** The script, which is expected to fail.
