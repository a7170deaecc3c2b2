# A member whose link is slower than the log grows copies the table again and again

Found by a model that did not write the code. It is open.

- **Showed:** `rollback/slow-follower-copies-in-a-loop`. A follower was sent 1 MB/s while the log grew by 2.4 MB/s. It began 2 to 7 copies in 100 s, and when the other follower died, the next acknowledgement took 10 to 23 s. Nothing was lost or wrong.
- **Cause:** The leader goes at the pace of a majority, so such a member falls off the end of any log.
- **Why it stays:** [A longer log](bug-trim-outruns-member.md) only puts it off. Going at the slowest member's pace would let one bad link slow all ingestion. We did not trace why some copies were given up.
- **Test:** the script, which is expected to show it.
