# Thousands of silent providers delayed all acknowledgements

Found by a model that did not write the code.

**How it showed.** With `--hide-after` and `--delete-after`, 9,000 providers went silent together. A sound provider's advertisement then waited 31 s.

**Cause.** Each change that hides or removes a provider has a write of its own, and after each the store's one writer estimated the number of keys again. Those scans passed thousands of hidden entries, and searched a list of the hidden providers from its start for each.

**Fix.** One estimate serves for all that was published when the last became outdated. Growth, copies and other slots still bring one at once. A scan keeps its list sorted, which also helps lookups that pass many hidden providers.

That advertisement now waits 8 s at most, against 39 s without the fix on the same busy machine. Each provider still has a write of its own.

**Cost.** After removals, the estimate is out of date until the store has reached that position, usually the end of the round.

**Tests.** `TestOneEstimateServesForAllThatIsPublished`, `limits/mass-silence-stalls-others`.
