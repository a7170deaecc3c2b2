# On narrow links, large steps deposed one leader after another

**Found by** a model that did not write the code.

**How it showed.** Each member could send 3 Mbit/s. Six advertisements needed 57 s of that. After 144 s, 12 leaders had stepped down, 91 MB had been carried for 22, and four were acknowledged.

**Cause.** Followers counted only whole messages, so a step that took over 5 s looked like a link that drops large packets. And a worker gave up on a step after 8 s, and sent it again, even while it was being uploaded or replicated.

**Fix.** Followers count [bytes](../transfers-on-narrow-links.md), and a leader crawls only under 88 KiB/s. A member that has given way for its link calls no other leader slow for ten minutes, so equally slow links cost one election. A worker waits while its step is leaving, and while the leader says that it is being replicated. The same case now takes 62 s, with 27 MB and no election.

**Cost.** A leader whose link alone gives each follower between 64 and 200 KiB/s used to give way, and now stays.

**Tests.** `TestLargeStepsCrossTheMembersNarrowLinks`, `TestLargeStepsCrossAWorkersNarrowLink`, `TestTheLeadMovesOnlyOnceAmongLinksThatAllCrawl`, and the script `links/large-steps-depose-every-leader`.
