# After 16 leaders, every node accepted a catalog that was rolled back

Found by a model that did not write the code.

**How it showed.** Nodes refused a rolled-back catalog until it had changed leader 15 more times. Then status was Healthy, and most hashes acknowledged since read as absent (`rollback/old-epoch-accepts-rollback`).

**Cause.** The catalog kept 16 epochs, and took any mark from before them for agreement.

**Fix.** An epoch that leaves the state's row gets a row of its own, for ever. That is 18 bytes for each leader that wrote a change.

**Test.** `TestAMarkIsCheckedAfterAnyNumberOfLeaders`.
