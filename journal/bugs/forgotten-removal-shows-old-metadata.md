# `/metadata` forgot removals early, and could then give a context's earlier metadata

Found by a model that did not write the code.

**How it showed.** Past 32 MiB of removed records in 70 s, `/metadata` gave 404 for the oldest (`tools/bulk-removals-drop-metadata`). After a rebuild of any provider it gave their replaced metadata instead (`tools/forgotten-removal-shows-old-metadata`). From reading, it also forgot early past eight bulk removals or rebuilds, and on a full disk.

**What the reader can get wrong.** go-libipni's reader leaves out a context whose metadata is gone. If the content went with the context, that is a true answer as of the removal. But if it was added to another context, or its provider was rebuilt, between the reader's two requests, the reader loses a provider that held it throughout. A node cannot tell those cases apart, and no error of `/metadata` reaches the caller. So every removal has to be remembered.

**Cause.** Two mechanisms shared the job, each with limits of its own: copies of records, and views of the whole store. When a copy was forgotten, an older view answered in its place.

**Fix.** Nothing is forgotten before its 70 s are over.

- Every removed context is copied, with reads that overlap. Past 4 MiB in 10 s, the copies go to a file. A request that needs one is answered as large work, where it may wait for the disk.
- Views are kept only for rebuilds, and however many there are.
- A node that could not read a removed record gives an error for any alias that it lacks, so that another replica answers.

| Not built | Why |
|---|---|
| No limit on the memory | One provider could take a gigabyte of every node's. |
| Removals wait at the limit | It would allow about 1,300 a second, and fewer with long metadata. |
| A view for every removal | Views [keep disks full](removal-pins-full-disks.md). |

**Left.** A node that restarts forgets the removals that it had flushed. A shard that moves takes along no removed record of a small context.

**Cost.** In format `ipni`, a round that removes over 1,024 large contexts now reads all their records, and lookups in doubt wait for that. Each removal takes its record's size on disk and about 80 bytes of memory, for up to 80 s.

**Tests.** `TestRemovedContextsAreKeptWithinTheirTimeAndMemory`, `TestARemovalIsRememberedForAsLongAsARequestForMetadataWaits`, `TestNoFaultOfTheDiskMakesARemovedContextAbsent`.
