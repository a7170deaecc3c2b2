# A restored table with a damaged manifest was deleted, and a new index said "nobody"

**Found by** a model that did not write the code.

**How it showed.** One bit flipped in a restored table's manifest. The members founded a new, Healthy, empty index (`store/restored-table-opens-empty`).

**Cause.** Pebble takes a bad record for the manifest's torn end, and a lost marker for a new database. It then deletes the files that it does not know.

**Fix.** A member first opens its table read-only, which deletes nothing. The table is damaged, and is kept, if any of these holds:

- It is older than the log's start.
- It is empty beside data files, and there is no log. A crash during the first flush looks the same, but leaves a log.
- It has the row that a copy or restore writes first and deletes last. A large restore is flushed many times, so a cut manifest could otherwise show it without its final edit, which closes the index.

Recording the applied index in `COMPLETE` was the first idea. It misses the last case, since the edit does not change that index, and does nothing for tables that are already on disk.

**Cost.** A start opens the table twice. No format changed.

**Test.** `TestARestoredTableOpensWholeOrIsKeptAsDamaged`.
