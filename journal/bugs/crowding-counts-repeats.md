# Repeats used up the crowding quota

**Found by** a model that did not write the code (`ingest/crowding-counts-repeats`).

**How it showed.** 2,000 sites that each held the empty file were advertised again and again. The chain stopped at 40,000 advertisements, and so did its removals.

**Cause.** Workers filter no repeats from small runs, and the ledger counted each as a new entry.

**Fix.** Under rules 6, a context remembers two secret bytes of its last eight keys in each region where it has passed its share, and counts those once. That costs the catalog about three bytes for each hash of a small context.

**What is left.** One block in over 40,000 contexts of a provider is a real crowd, and still needs a higher `--crowding` (`MODE=uploads`). A chain that is already stopped goes on after `provider reset`, which counts afresh.

**Tests.** `TestRepeatsCostNoCrowdingQuota`.
