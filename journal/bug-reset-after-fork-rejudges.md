# A reset after a fork dropped what a revoked signer had advertised

**Found by** reading the code.

**How it showed.** Acknowledged content was rejected when the chain was read anew.

**Cause.** Such a reset reads the present branch under the present policy.

**Fix.** If the operator has ever taken a right from the provider, a reset refills as any other does. The abandoned branch then stays until `reset --forget`.

**Test.** `TestAResetAfterAForkKeepsWhatARevokedSignerAdvertised`.
