# A member's scrub read its caches, so damage added up unseen

**Found by** a model that did not write the code.

**How it showed.** One bit flipped in each member's table, 30 s apart. None noticed, and the catalog did not come back from the next restart (`store/member-scrub-reads-its-cache`).

**Cause.** The scrub read the table through Pebble's block cache, and the log through the page cache and open descriptors. It never read the manifest, the files' names, or the log's records between entries.

**Fix.** The scrub reads what a start after a power cut would read, by name and with direct reads: every record of the log, every block of every data file, the marker files, the options and the manifest.

A manifest cannot be judged by itself, since one that a crash tore can stay in use until the next edit. Calling that damage could stop all members after a power cut. So the member keeps a checksum of what Pebble has read from it, or has written and synced, and the scrub compares the disk with that.

A scrub that reaches the disk also meets its passing errors. A refused read therefore counts as damage only in two passes running, and a lack of descriptors never does.

**Cost.** Up to 512 KiB/s of real reads on each member. A data file is read whole, and the scrub then rests for as long as its rate demands.

**Tests.** `TestTheScrubFindsDamageToEachFileOfTheTable`, `TestTheScrubFindsDamageToAnyByteOrName`, `TestTheScrubFindsNoDamageInATableThatKeepsChanging`, `TestTheScrubTakesOnlyALastingRefusalForDamage`.
