# One node could count as two of the copies that permit a deletion

Found by a model that did not write the code, from reading.

- **Showed:** Only in a test. A node deletes the slots that have moved away once two nodes of their new group say that they have them. If one of those restarted at another's address within 10 s of its answer, it answered for both.
- **Cause:** An answer was credited to whichever node the shard map had at that address, [as a probe's was](reused-address-empties-stock-answers.md).
- **Fix:** The answer names its node, and counts only for that one.
- **Cost:** One more field in a message of mesh version 10.
- **Test:** `TestANodeThatAnswersAtTwoAddressesIsNoMajority`.
