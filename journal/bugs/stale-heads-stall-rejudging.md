# After `provider allow`, a chain went back and forth between two stale heads for good

**Found by** the chain generator (world 51011).

**How it showed.** The provider had moved three times, and left its old servers running. Its chain was flagged as forked every second, and never reached the true head.

**Cause.** A chain that judges rejections again has no cursor, so an old head looked new. From there, each invalid advertisement that it passed again counted as news, and the third address was never asked. An old head could also show an addition without its later removal.

**Fix.** A head that the chain had gone past is an old one, and is not followed. What a chain only passes again is no news.

**Test.** `TestStaleAddressesDoNotHoldUpAChainThatIsJudgedAgain`.
