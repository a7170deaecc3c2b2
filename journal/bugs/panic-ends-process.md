# A panic on the lookup path ended the process

**Found by** a model that did not write the code, by reading it. No input is known to cause one, so the tests plant it.

**Cause.** Only handlers of `net/http`'s kind were guarded. Readers repeat a failed lookup at other replicas, so one bad input would have ended a whole group.

**Fix.** `contain.Panic` guards every step whose course a reader's bytes or stored bytes decide: both HTTP parsers, the handler, the parsers of lookups and of Binary HTTP, opening a sealed request, scanning and completing an answer, and serving records. The request gets an error or loses its connection. The stack is logged, and the value is not, since it can quote a key.

**Not guarded, by choice.** The queue, the router and the replica's loop. A panic there can leave a lock held or a count wrong for every reader. The process would stay ready and hang, where a restart mends it.

**Test.** `TestAPanicEndsOnlyItsConnection` and `TestAPanicFailsOnlyItsLookup`.
