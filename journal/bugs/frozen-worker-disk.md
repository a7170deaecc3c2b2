# A worker whose disk hung kept its chains, and ingested nothing

**Found by** a model that did not write the code.

**How it showed.** With one worker's file system frozen, its publishers got no acknowledgement, while `/ready` was 200 and status `Healthy` (`store/frozen-worker-disk-stalls-chains`).

**Cause.** A step wrote the optional file of keys with no deadline. Only a disk's error handed a chain over, and the heartbeat knew nothing of the disk.

**Fix.** Every call of the disk has a deadline of 3 s, after which all fail at once until it returns. So a hang is an error, which the worker already handles: repeats go unfiltered, and a chain that needs a spool goes to another worker. `/ready` fails and status names the worker meanwhile. It costs a goroutine and a copy for each call.

**What that broke,** as another model showed. The heartbeat wrote the worker's notes itself. A sync of 4 s never met the deadline, so it was tried for ever, and the worker kept leaving the roster and taking its chains back (`chains/slow-sync-flaps-worker`). Notes are therefore written beside the heartbeat, and a sync has no deadline. The heartbeat waits for them only when it first meets an index, or that opens or closes.

**Tests.** `TestAHangingDiskStallsNoChain`, `TestASlowSyncDelaysNoHeartbeat`.
