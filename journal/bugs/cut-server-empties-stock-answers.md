# IPNI's own reader said "nobody" when its server was cut off for seconds

**Found by** a model that did not write the code.

**How it showed.** A node was cut off from its cluster for 6 s. Up to 19 of 32 lookups that were under way at it gave empty answers (`tools/cut-server-empties-stock-answers`).

**Cause.** A server that was not ready refused `/metadata` at once, for a balancer to try another. A reader without one takes that for a removal.

**Fix.** If the server has answered that reader's endpoints in the last 5 s, a lookup may be under way, and `/metadata` waits for up to a minute. Only a balancer that says it repeats refusals still gets them at once.

**Cost.** Behind any other balancer, those requests wait for the server, or for the balancer's timeout.

**What is left.** An outage of over a minute, or of every server behind a repeating balancer, still empties the lookups that were under way.

**Test.** `TestALookupThatIsUnderWayOutwaitsItsServersOutage`.
