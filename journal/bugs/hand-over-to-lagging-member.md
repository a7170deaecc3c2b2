# A slow leader handed over to a member that was far behind

Suspected by a model that did not write the code, and shown by a test.

**How it showed.** With slow reads at the leader and one follower behind, nothing was committed.

**Cause.** The leader chose the first member with a quick disk. Raft takes no proposal while a successor catches up, and the leader asked again each second.

**Fix.** A leader that moves the lead by choice, for its slow disk, the archive or a more central member, does so only if the successor's table has what was committed 2 to 3 s ago. One that must go still asks the most advanced member.

**Cost.** A slow leader stays until a quicker member has caught up.

**Test.** `TestLeaderWhoseReadsAreSlowWaitsForNoMemberThatIsFarBehind`.
