# Nodes that had missed some of the log flooded their link, and never caught up

**Found by** a model that did not write the code.

**How it showed.** Three restarted nodes behind 20 Mbit/s needed 54 MB of log. After 102 s the link had carried 255 MB, and none was ready.

**Cause.** A node asked the next member after at most 4 s, although a feed of 4 MiB was on its way. Every member sent it, so copies were asked for faster than they arrived. Repairs and the exporter had timers of the same kind.

**Fix.** All three count only [silence](../transfers-on-narrow-links.md). Once one member's feed begins to arrive, the node hangs up on the others that it has asked. The same case now takes 22 s, and carries 52 MB.

**Tests.** `TestATransferCrossesANarrowLinkOnce`, `TestAMessageIsMovingWhileItsBytesArrive`, `TestHangingUpStopsAReplyAndLosesNoLaterMessage`, and the script `catalog/lagging-nodes-flood-their-link`.
