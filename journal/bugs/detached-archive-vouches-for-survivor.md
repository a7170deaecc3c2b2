# An archive that was marked as detached vouched for a stale catalog

Found by a model that did not write the code.

**How it showed.** One machine was down during a detach and some later changes. The others lost their disks. The survivor's index answered without those changes.

**Cause.** The archive had no change that the survivor's log lacked, so it made the refilled nodes count as witnesses.

**Fix.** A mark of a detach that the log lacks stops lookups, as a missing change does. It costs nothing.

**Tests.** `TestADetachThatTheLogLacksShowsThatItIsStale`, `rollback/detached-archive-vouches-for-survivor`.
