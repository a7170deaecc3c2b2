# While ingestion went at a slow member's pace, takedowns and announces were refused

Found by a model that did not write the code. [The pace](slow-follower-copies.md) caused it.

- **Showed:** `rollback/slow-member-refuses-takedowns`. Half of the `content deny` commands failed after 5 s.
- **Cause:** Every step waited for the slow member, each in its turn behind all bulk data.
- **Fix:** Orders and small steps pass, until the member is a further 16 MiB behind.
- **Test:** `TestOrdersAndSmallStepsDoNotWaitForASlowMember`, and the script.
