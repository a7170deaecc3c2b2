# A reused address made go-libipni's reader say "nobody" while a group was down

Found by a model that did not write the code.

- **Showed:** `tools/reused-address-empties-stock-answers`. A whole group was down, and a node of another restarted at one of its addresses. A quarter of the reader's lookups came back empty.
- **Cause:** `/encrypted/` is answered [only while every group replies to probes](dead-group-empties-stock-answers.md), and a reply was credited to a group by its sender's address alone. A front's check of the groups that it reaches did the same.
- **Fix:** The reply names the node's group, and both must match.
- **Cost:** One more field in a message of mesh version 10.
- **Test:** `TestANodeAtAReusedAddressDoesNotAnswerForThatGroup`.
