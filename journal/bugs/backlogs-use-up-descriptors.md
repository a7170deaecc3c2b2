# Backlogs used up a worker's descriptors

Found by a model that did not write the code.

- **Showed:** `limits/backlogs-use-up-descriptors`. With 4,096 files and 420 stock publishers, about 300 sound chains were called unreachable.
- **Cause:** Requests were bounded for each publisher, but not for the worker. It kept up to 8,192 idle connections, and a file for each spool.
- **Fix:** Requests take places from a quarter of the limit on open files, and the publisher that has fewest goes first. Addresses that left their last request unanswered get at most half. Idle connections and requests without a caller follow the same figure, and a spool's file is open only during a call.
- **Test:** `TestPublishersThatHangLeaveConnectionsForAnother`.

Addresses with an SNI each keep idle connections of their own, which the figure does not bound in sum. libp2p has its own limits.
