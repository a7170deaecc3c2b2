# A client of a front and a dead node got errors in place of "nobody has it"

**Found by** a model that did not write the code (`operator/front-and-dead-node-fail-misses`).

**How it showed.** A new client with those two URLs found what was there, and failed every lookup of what was not. 202b94c answered them.

**Cause.** A client says "nobody" only once most of its URLs are known to lead to one index. A front's layout vouched for fronts only.

**Fix.** It lists the digests of the nodes' URLs too, which gives no reader an address to ask.

**Cost.** 19 bytes for each node in a front's layout. A reader that guesses a private node's URL can confirm it.

**Test.** `TestAFrontVouchesForTheNodesWithoutNamingThem`.
