# Passing read errors on all members stopped the catalog for good

**Found by** a model that did not write the code.

**How it showed.** Every member's reads failed for some seconds. No byte changed, but the catalog stayed down until it was restarted by hand (`store/passing-error-ends-catalog`).

**Cause.** Any failed read marked the table or log as damaged, and each member then waited for a copy from another.

**Fix.** `diskio.Damaged` tells wrong or missing bytes from a failed call. A member whose read merely failed, and which has had no leader for 20 s, exits and keeps its files, as one that cannot read its log at a start already did. Its next start tries them again. Reloading the table in place would need no supervisor, but would move the state machine backwards, which nothing else does.

**Test.** `TestMembersThatAllFailedAReadTryTheirFilesAgain`.
