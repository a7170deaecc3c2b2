# `archive log` had no line for a provider that was deleted or hidden for silence

Found by a model that did not write the code.

- **Showed:** `operator/archive-log-omits-deletions`: the operator could not find the point to go back to.
- **Cause:** It described only a step's advertisements, and such a step has none.
- **Fix:** It also describes what a step did to providers and contexts without an advertisement. A change has only the provider's number, so the line gives that and the publisher's ID.
- **Cost:** More lines.
- **Tests:** `TestTheArchivesLogListsChangesThatNoAdvertisementMade`.
