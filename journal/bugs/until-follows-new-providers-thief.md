# An index made by `--until` answered wrongly for a provider that began after the point

Found by a model that did not write the code, from reading.

**How it showed.** Status was Healthy, while the new index had fetched a thief's removal again, lacked a removal on an abandoned branch, or waited before a removal at an advertisement that the original had skipped.

**Cause.** The restore followed each new provider from its last head and addresses, whatever had happened on the way.

**Fix.** It does so only if the chain has stayed at its first addresses, and has neither forked nor skipped. The others are left out and listed in status, as older providers that moved already were.

**Cost.** Those providers must announce again.

**Tests.** `TestANewChainIsFollowedOnlyIfItHasGoneStraightOn`, `operator/until-follows-new-providers-thief`.
