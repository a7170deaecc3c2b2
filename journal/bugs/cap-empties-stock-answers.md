# Past a cap, IPNI's reader said that nobody had content

Found by a model that did not write the code.

- **Showed:** `operator/cap-empties-stock-answers`. It came with [an earlier fix](caps-count-the-wrong-requests.md), and was never released.
- **Cause:** Each try of `/metadata` competed for a token with new lookups, which came far more often. After a minute it was refused, which that reader takes for a removal.
- **Fix:** While such a request waits, its address's new lookups are refused, and everyone's under that cap if no token is left. Letting it run into debt instead would have let one stranger shut out all readers without a key. Comparing what two addresses had drawn failed in the test, since that count starts again each second.
- **Tests:** `TestPastACapMetadataGoesBeforeNewLookups`, `TestWithoutAKeyASequelGoesFirstAndShutsOutNobody`.
- **Left:** requests for `/metadata` still compete with each other. A reader that has more under way than its cap allows in a minute gets some refused. And since any address can start that wait, eight that flood `/metadata` get half of a light reader's lookups refused, where 7273c2bc refused 2 of 50 (`guards/metadata-flood-takes-keyless-cap`). The wrong answer was worse, so the fix stays.
