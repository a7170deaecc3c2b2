# A reset by release 92966d8 made every later `catalog open` refuse

**Found by** a model that did not write the code (`operator/first-release-reset-blocks-open`).

**How it showed.** A provider with a separate publisher had been reset under 92966d8. After an upgrade and a reindex, `open` waited for a chain under the provider's own ID, which never had one.

**Cause.** That reset rewound a row for everyone who might speak for the provider, and the migration took a rewound chain for one that had been walked.

**Fix.** Such a chain counts as known only if some address has served it.

**Test.** `TestChainOfTheFirstReleasesReindexIsBehindUntilItReachesItsHead`.
