# Five commands exited with 0 without doing what they said

Found by a model that did not write the code.

- **Showed:** `operator/false-success-cases`: a denylist was mostly unapplied, a revocation with swapped IDs did nothing, and `provider quota` lifted a limit that was left out or 0. `operator/retire-misses-unreachable-node`: credentials were retired although a hung node lacked the new ones.
- **Cause:** Unusable rules were only counted. Any revocation was accepted. A quota was replaced whole, with 0 for the default. `retire` looked only at the leader's connections.
- **Fix:** A denylist applies what it can, and fails without `--accept-partial`. A right that was never given cannot be revoked: the command checks that, since `restore --until` must still be able to repeat such a revocation. The ledger amends a quota, 0 is refused, and only `--reset` brings back defaults. `retire` refuses while an expected member, node, front or worker is unheard.
- **Cost:** Scripts that relied on those exit codes, or on a bare `provider quota`, need a flag.
- **Tests:** `TestOnlyARightThatWasGivenCanBeRevoked`, `TestALimitThatIsLeftOutStaysAsItIs`, `TestOnlyResetLiftsALimit`, `TestCredentialsAreNotRetiredWhileAnExpectedProcessIsUnheard`, `TestATakedown`.
