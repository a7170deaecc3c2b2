# Through Helia, a failed lookup looked like content that nobody has

**Found by** a model that did not write the code (`tools/helia-hides-errors`).

**How it showed.** With the index down, results, errors and progress events were the same as for absent content.

**Cause.** The router throws, and Helia 7's `routing.js` collects the error and drops it.

**Fix.** The router also sends `hushdex:find-providers:error` to `onProgress`, which Helia passes on.

**What remains.** An application that ignores events still sees an empty list. A router can yield providers, end or throw, and Helia treats the last two alike, so only Helia can mend that. A router that never ended would turn the failure into a hang wherever no signal was given.

**Test.** "a failure reaches the application…" in `js/test/client.test.ts`.
