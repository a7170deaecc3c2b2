# Members whose disks were rolled back to different times mixed their logs

Found by a model that did not write the code.

- **Showed:** `rollback/parted-logs-mix`. A member's newer disk was started beside two that had been rolled back and had gone on. It got their entries on top of its own, or their table in place of its own, or made them panic. That spoiled the only copy of acknowledged changes.
- **Cause:** Both histories used the same terms, and Raft takes entries of one term and index for equal. Nothing compared what two members had committed.
- **Fix:** When too few members have kept running to remember every term, the term leaps by a random amount, so two histories share none. Each message names its sender's newest committed entry, and the table keeps where each term began. Two members that disagree ignore each other, and `/ready` says so. Neither is emptied: only the operator knows which history is wanted.
- **Not chosen:** A running digest of the entries. It needs a new log format and a hash of every step, and cannot be checked where the log is trimmed.
- **Limit:** Logs that parted under release 202b94c or an earlier one may share terms.
- **Tests:** `TestLogsThatHavePartedDoNotMix`, `TestALeaderThatWouldReplaceCommittedEntriesIsIgnored`, and the script in its three modes.
