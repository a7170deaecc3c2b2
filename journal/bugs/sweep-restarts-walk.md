# The sweep kept a provider's second publisher from finishing its walk

**Found by** a model that did not write the code (`ingest/sweep-restarts-second-publisher`).

**How it showed.** A walk of 10 s had not ended after a minute.

**Cause.** Each step of the sweep fenced every other publisher that had a backlog.

**Fix.** The sweep keeps a provider's rows while another of its chains is getting on with a backlog.

**Test.** `TestTheSweepLeavesAnotherPublishersWalkAlone`.
