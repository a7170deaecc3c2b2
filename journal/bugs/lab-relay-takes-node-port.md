# The lab's relay had the port of the first node that a scenario added

**Found** by `hushdex-lab faults --all-readers grow`, which reported two wrong answers from node-7: a layout that began with a zero byte.

**Cause.** The relay listened on the cluster's spare port, which lies after the last process's. The new node waited for that port, and its reader got the relay's key in place of a layout.

**Fix.** The relay reserves a port of its own.

**Test.** `TestEveryKindOfReaderOnColdNodes` also adds nodes.
