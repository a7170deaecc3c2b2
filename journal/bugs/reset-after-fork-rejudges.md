# A reset after a fork decided rights and skips anew

**Found by** reading the code, and by the chain generator (world 102003).

**How it showed.** A revoked signer's acknowledged content was rejected. A skipped advertisement was tried again, and showed although the abandoned branch had removed its context.

**Cause.** Such a reset reads the present branch under the present policy.

**Fix.** If the operator has ever taken a right from the provider, or the chain has had a skip, a reset refills as any other does. The abandoned branch then stays until `reset --forget`.

**Test.** `TestAResetAfterAForkKeepsWhatARevokedSignerAdvertised`, `TestAResetAfterAForkLeavesASkipAsItWas`.
