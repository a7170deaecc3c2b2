# `/metadata` could wait for longer than it remembered a removal

**Found by** a model that did not write the code, from reading.

**How it showed.** No run has shown it. If content moved to another context just after `/encrypted/` had answered, and `/metadata` then waited out an overload of over 10 s, go-libipni's reader would say "nobody".

**Cause.** [The wait](overload-empties-stock-answers.md) had grown to a minute, and nodes still forgot a removed context after 10 s.

**Fix.** One constant sets both, and nodes remember for 70 s. Ending the wait sooner would not help, since the reader takes any failure for a removal.

**Cost.** In format `ipni`, up to eight views from before rebuilds or bulk removals keep their files and memory for 70 s. Past eight, or past 32 MiB of removed records, the oldest still go sooner.

**Test.** `TestARemovalIsRememberedForAsLongAsARequestForMetadataWaits`.
