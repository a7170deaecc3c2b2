# HTTP/2 did not keep the stated limits on a request's header and time

**Found by** a model that did not write the code.

**How it showed.** One field of 9,000 bytes ended the connection in place of a 431, and an unfinished header was kept for two minutes (`guards/http2-header-limits`). By reading, each whole request also restarted the clock of an unfinished one beside it.

**Cause.** The framer takes its limit on a header for a fatal limit on one string. The clock started only once a header was whole.

**Fix.** The framer reads up to 64 KiB, whose memory is counted, and the 8 KiB are applied afterwards. The clock runs from the start of the oldest request that is not whole.

**Tests.** `TestFaultyFrames` (one long field), `TestNoUnfinishedRequestOutlastsItsTime`.
