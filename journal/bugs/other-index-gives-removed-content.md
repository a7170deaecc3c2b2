# A direct reader listed another index's providers

**Superseded** by [one index for life](../one-index-for-life.md).

Found by a model that did not write the code, as a limit in the promises.

**How it showed.** A gateway and an app had three URLs, of which one led to another index. They started while the other two were down, and listed content that their own index had removed. An app in a browser did the same 30 s after it had seen two indexes behind its one URL.

**Cause.** Only empty answers [needed most URLs to agree](another-index.md), or a URL [to be free of doubt](one-url-two-indexes.md).

**Fix.** Every answer needs over half of the URLs to be known to lead to its index, in both clients. A URL that is down still counts if it has answered before, or if the index lists it, also after a restore or reindex. Since all lookups now depend on the comparison, it asks a failing URL four times, and waits for a slow one that it needs until the lookup's timeout.

**Cost.** A reader fails all its lookups, and not only its misses, if it starts while half of its URLs are down and unknown to the index, as balancers are. No fix can avoid that: it gets the same bytes as a reader whose only live URL is the wrong one. A third URL, or a balancer's URL as a front's `--url`, cures it. A page that has seen two indexes behind its only URL needs a new client.

**What no fix can reach.** A reader whose connections have all gone to one of two indexes behind a balancer gets the same bytes as a reader of that index alone. More connections at the start would not prove anything, since a balancer may choose by the reader's address, and a browser cannot ask for them. `TestKnownIssueAClientBelievesTheOnlyIndexThatItsBalancerHasShownIt` shows it.

**Tests.** `TestProvidersNeedMostURLsToBeKnownToAgree`, `TestTheFirstLookupWaitsForASlowURLThatItNeeds`, "an answer is given only once most URLs are known to agree" and "a balancer of TCP with two indexes is not forgotten" in `js/test/client.test.ts`, and `clients/other-index-gives-removed-content`.
