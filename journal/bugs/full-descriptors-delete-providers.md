# A worker without descriptors deleted sound providers

Found by a model that did not write the code.

- **Showed:** `limits/full-descriptors-delete-providers`. 34 of 150 providers were hidden and deleted, and stayed so after the worker was cured.
- **Cause:** Any failure to get a head counted as silence. A publisher that still had an open connection vouched for the worker's link.
- **Fix:** Package `fetch` marks the worker's own failures once, as `ErrLocal`. Those count as no silence, supersede no advertisement, let no head replace a chain, and do not bear out another worker that gets no head. Only a head over a new connection shows that the link works, which covers a full NAT table. A full disk was already the worker's own fault.
- **Test:** `TestOnlyAShortageIsTheWorkersOwnFailure`, `TestAnAddressThatTheWorkerCannotAskIsNotSilent`, `TestAWorkersOwnFailureIsNoSilence`, `TestAWorkersOwnFailureGivesUpNoEntries` and `TestOnlyANewConnectionShowsThatTheWorkersLinkWorks`.

A provider that was deleted in this way returns when it next announces. Over libp2p, a new stream on an open connection still passes for a new connection.
