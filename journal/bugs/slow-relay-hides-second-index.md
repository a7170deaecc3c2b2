# A relayed reader said "nobody" when the right relays were slow or down

**Superseded** by [one index for life](../one-index-for-life.md).

Found by a model that did not write the code.

**How it showed.** Two relays led to one index, and a third to another. While the two were slow or stopped, every reader gave the third's empty answers (`clients/slow-relay-hides-second-index`).

**Cause.** A reader took the first pin after 500 ms, however few relays had answered, and forgot the cluster of one that failed. The TypeScript client also aborted the slower requests.

**Fix.** Every relay is asked each time, to the end, and keeps its cluster until at least half of all give another. (At first it took over half, so one dead relay of two failed every lookup after a reindex: `clients/dead-relay-fails-restored-index`.) An empty answer needs over half to agree, among them its own relay, whose pending request it waits for. That wait sends nothing. So a reader without a pin, which starts while half of its relays are down, cannot report absence.

**Tests.** `TestAnAnswerNeedsMostRelaysToAgree`, `js/test/relay.test.ts`.
