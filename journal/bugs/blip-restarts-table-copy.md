# One stall restarted a member's copy of the table again and again

**Found by** a model that did not write the code.

**How it showed.** A member copied 90 MB at 25 Mbit/s, and its link passed nothing for 1.1 s. It began five copies in 65 s, and finished none. Under 8.4 Mbit/s no stall was needed.

**Cause.** After a silent second, the member asked again for its whole window of 32 MiB, which was still on its way. The duplicates made the next silence, and after 8 s of them the copy was thrown away.

**Fix.** Bytes that arrive [count as progress](../transfers-on-narrow-links.md), at both ends. After real silence the member asks for one chunk. It asks for others only once a chunk arrives that the source sent after hearing that request, which proves that the missing ones are lost.

**Tests.** `TestATransferCrossesANarrowLinkOnce/table`, and the script `catalog/blip-restarts-table-copy`.
