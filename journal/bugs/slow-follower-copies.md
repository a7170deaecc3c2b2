# A member whose link is slower than the log grows copied the table again and again

Found by a model that did not write the code.

- **Showed:** `rollback/slow-follower-copies-in-a-loop`. A follower was sent 1 MB/s while the log grew by 2.4 MB/s. It began 2 to 7 copies in 100 s, and when the other follower died, the next acknowledgement took 10 to 23 s. Nothing was lost or wrong.
- **Cause:** The leader went at the pace of a majority, so such a member fell off the end of any log. [A longer one](trim-outruns-member.md) only put that off. A new leader, which knows nothing yet of who follows, also trimmed at once to what is kept for a dead member.
- **Fix:** Once a member lacks half of the longest log, 1 GiB by default, the leader admits steps only as fast as that member takes them, and status names it. One that starts further behind gets half of its speed to catch up with. For 10 s, a new leader keeps what the last one did.
- **Cost:** One bad link can slow all ingestion, to 0.8 MB/s by default. We had rejected that once, but the catalog otherwise has no member to spare, and does not say so. A member that is slower still, is silent, or says that it cannot write is not waited for, and copies the table as before.
- **Tests:** `TestLeaderWaitsForAMemberThatWouldFallOffTheLog`, `TestLeaderDoesNotWaitForAMemberThatHardlyMoves`, `TestNewLeaderKeepsWhatASlowMemberNeeds`, and the script.
