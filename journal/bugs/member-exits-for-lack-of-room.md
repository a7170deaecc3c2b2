# A member exited if a sync at its start found no space, or under a limit on file sizes

Found by a model that did not write the code.

**How it showed.** With `prlimit --fsize`, or with `strace` failing its syncs with ENOSPC, a member exited as it started. With a full disk it otherwise waits.

**Cause.** EFBIG did not count as lack of room. And the sync that makes the table's manifest durable before it is read was outside the code that waits for space.

**Fix.** Both now wait, and the member goes on once there is room. Nodes treat EFBIG as a full disk too. It costs nothing.

**Tests.** `TestTableOpensInTheReserveOfAFullDisk`.
