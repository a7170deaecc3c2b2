# A node that was cut off called ordinary lookups too large

Found by a model that did not write the code.

**How it showed.** In one run of the scene `keys`, a reader whose only server was cut off got `ErrTooLarge` 187 times, where the truth was `ErrUnavailable`. No answer was wrong.

**Cause.** A replica that is behind gives the last estimate of the keys that it heard from a peer, since its own may be too low. A node that seldom forwards had heard that when the index was nearly empty. The reader shortened its prefix to match, and the node refused that prefix by its own estimate.

**Fix.** It gives the higher of the two.

**Tests.** `TestAReplicaThatIsBehindGivesNoEstimateThatItHasOutgrown` gives the same refusal without the fix. The record of the run was not kept, so the test is the only evidence that this was its cause.
