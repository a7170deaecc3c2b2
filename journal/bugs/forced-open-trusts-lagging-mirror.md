# A lagging mirror let a forced opening show removed content

Found by a model that did not write the code.

**How it showed.** A provider removed content after the backup, and went down before its mirror had copied that. After `catalog open --force` the content was back.

**Cause.** A chain that is down was excused once another with the same head had caught up. But its head was the backup's, so that held exactly when the mirror had brought nothing.

**Fix.** Under rules 6 only the provider's own chain excuses another, or else the chain that brought the provider's last advertisement. The provider's own is never excused. A provider may so stay out of answers longer.

**Tests.** `TestALaggingMirrorDoesNotCatchUpForTheChainThatItCopies`, `operator/forced-open-trusts-lagging-mirror`.
