# A worker with a full disk acknowledged publishers that it could not note

Found by a model that did not write the code.

**How it showed.** A new publisher was acknowledged while the worker's disk was full, and status stayed Healthy. A later reindex opened without it.

**Cause.** The list of publishers was saved in the background, and a failure was only logged.

**Fix.** A step that applies advertisements is sent only once its addresses are on the worker's disk. Otherwise the chain waits with that reason, and goes to another worker. The cost is one sync before a publisher's first acknowledgement from an address, at each worker.

**Tests.** `TestNothingIsAppliedFromAnAddressThatCannotBeNoted`, `TestAFullDiskHoldsUpOnlyANewAddressOrARemoval`, `operator/full-worker-forgets-publishers`.
