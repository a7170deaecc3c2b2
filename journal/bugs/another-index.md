# Readers took answers from another index

**Superseded** by [one index for life](../one-index-for-life.md).

**Found by** models that did not write the code (`clients/reused-address-other-index`, `tools/two-indexes-say-nobody`).

**How it showed.** A front of another index took a stopped front's address. A gateway asked it, got "nobody has it", took its layout, and stayed with that index for good. With the URLs of two indexes, of which one was slow, down or repointed later, both clients said "nobody has it" in place of an error.

**Cause.** Only layouts named a cluster, a URL that had agreed once was never asked again, and one that had not been compared did not hold anything back.

**Fix.** Every response with frames, and the opening of every stream, names its cluster in a header. Both clients, and a front that asks a node, use no answer of another cluster. Only the given URLs say which one is meant. A client follows them to another, as after a reindex, once over half lead there. It reports absence only once over half are known to agree. A layout vouches for the URLs of its nodes and of its fronts, also those that are down.

**The first fix cost too much,** as another model that did not write it showed. Only a front's memory vouched for fronts that had stopped, so after a restart every miss was an error (`operator/stopped-front-makes-misses-fail`). The catalog now keeps their URLs. A TypeScript client never waited long enough for a slow URL to follow a reindex (`operator/slow-url-strands-client-after-reindex`). The relay had been left out (`clients/relay-follows-other-index`).

**Options.** The client could send the cluster that it expects, but an index could then tag each reader with its own value. A field in the frame would have changed protocols 1 to 3. Refusing every answer until all URLs agree would stop a client that starts while one is down. A period of grace would only delay the wrong answer.

**Cost.** A client that starts while half of its URLs are down, and unknown to the index, gets an error in place of "nobody has it" until one is back. That takes exactly the state in which it cannot tell an outage from a second index.

One URL with two indexes behind it is [a bug of its own](one-url-two-indexes.md).

**Tests.** `TestANamedAddressThatAnotherIndexTookIsPassedOver`, `TestAClientMovesToAnotherIndexOnlyWithMostOfItsURLs` and `TestAbsenceNeedsMostURLsToBeKnownToAgree` in `client`, two like them in `js/test/client.test.ts`, and `TestANodeOfAnotherClusterIsNeverBelieved` in `front`.
