# One slow link set the pace, although a fast way existed

**Found by** a model that did not write the code.

**How it showed.** A follower that sent 1 Mbit/s held up all acknowledgements of a bulk load. A refill stayed with a source that slow, and a worker with its link to the leader. A leader that slow stayed if the one before had lost large packets, and status blamed the disks. Release 7273c2bc turned to a faster way within seconds.

**Cause.** Once [only silence timed a request out](../transfers-on-narrow-links.md), a transfer that moved at any rate kept its peer.

**Fix.** `loop.Ways` measures a connection on which data has moved for 2 s. Under 256 KiB/s, it tries one other peer. If that is slow too, the faster of the two is kept, since the narrow link is then likely the process's own. Rates are forgotten after a minute, but never during a transfer, and a transfer turns three times at most. So it ends on any link.

- Feeds and repair pages hang up and ask the other peer. With a floor of 512 KiB/s, feeds on a shared link of 20 Mbit/s carried 1.26 times their size. So a faster feed is finished, and if it took 2 s the next comes from another member.
- A step that is given up fails. So a worker first times 256 KiB to the other member, and turns only if that is four times as fast.
- A leader that gave way for a link that passed nothing large no longer excuses the next one's crawl. The floor for a leader rose from 64 to 88 KiB/s, since two followers that share 1 Mbit/s each get about 60, and the leader stayed in two runs of five.
- Status names the links while the log is still moving on them.

**Cost.** Behind a narrow link of its own, a node wastes about 2 s of that link a minute, and a worker 256 KiB.

**Not fixed.** A leader stays if it gives each follower over 88 KiB/s, or within ten minutes of another's giving way for a crawl. The members measure only the leader's links, so they cannot tell whether their own are better. A worker whose links to all members crawl keeps its chains. Repairs and steps keep a way of over 256 KiB/s.

**Tests.** `TestATransferSettlesOnTheBestWayThatItHasTried`, `TestATransferLeavesASenderThatCrawls`, `TestStepsLeaveAWayThatCrawls`, `TestALeaderThatCrawlsGivesWayAfterOneThatLostLargePackets`, `TestStatusBlamesTheLinksWhileTheLogCrawls`, and the script `links/slow-way-is-never-left`.
