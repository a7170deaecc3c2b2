# A drain ended its group's pair

**Found by** a model that did not write the code (`catalog/drain-ends-the-pair`, `record/drain-no-catalog`).

**How it showed.** A draining group with one node long down refused everything without the catalog.

**Cause.** The pair was ended at the order, so that it could not hold up anybody once the group was gone.

**Fix.** It stays while the group owns slots. A pair that is gone ends with its [term](../terms.md).

**Tests.** `TestWithoutTheCatalogAPairAnswersDuringADrain` in `sim`.
