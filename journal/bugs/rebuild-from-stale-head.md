# A rebuild went back to a stale head while the present server hung

**Found by** a model that did not write the code (`chains/paused-server-rebuilds-from-stale-head`).

**How it showed.** A publisher had moved, and left its old server running. The new one hung for 12 s during `provider reset --forget`. Acknowledged content was lost, and removed content returned.

**Cause.** An address that was given too little time had neither a head nor a failure, so the stale head passed for the only one. And a failure to read another address's head was ignored as a stranger's, even if that address was in use.

**Fix.** Such an address is asked again with the usual time, and counts as unheard until then. A rebuild waits for any head that an address in use serves. It costs only that wait.

**Tests.** `TestAnAddressInUseThatHangsIsNotHeard`, `TestARebuildWaitsForANewerHeadAtAnAddressInUse`.

**The fix had a bug**, found by a model that did not write the code (`chains/slow-copy-blocks-rebuild`). An address that was merely slow always had a request under way, and so was never heard. Its last late answer now counts (`TestSlowCopiesAreHeard`).
