# An old announce hid that an index made by `--until` lacked a provider's changes

Found by a model that did not write the code.

**How it showed.** A provider had moved after the point, and status named it. Its old server then repeated an old announce, and status turned Healthy with a removal still missing.

**Cause.** Any announce ended the problem, before anything was read.

**Fix.** The restore records the original's last head, and the problem lasts until the chain has also passed that. If the chain forked after the point, no head shows that all is back, so only the operator ends it.

**Cost.** Where that head was a thief's, the operator must run `provider accept-rollback`, which status names. Each step of a chain reads one more row, under rules 6.

**Tests.** `TestAChainStaysLeftOutUntilItHasAllThatItsOriginalHad`, `operator/old-announce-hides-left-out-chain`.
