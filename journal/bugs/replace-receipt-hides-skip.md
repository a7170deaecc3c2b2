# `Wait` confirmed a replacement that the index had skipped

Found by a model that did not write the code.

**How it showed.** The new content passed a quota and was skipped, and `Wait` returned nil (`publish/replace-receipt-hides-skip`).

**Cause.** `Receipt.Ad` was the notice, which is always applied. The second stage could be skipped unseen too.

**Fix.** `Receipt.Ad` is the advertisement with the content. `Wait` follows its entries through every stage, so it takes three acknowledgements where it took one.

**Tests.** `TestWaitConfirmsAReplacementByItsContent`.
