# A forced opening erased a worker's note of a removal

Found by a model that did not write the code.

**How it showed.** `catalog open --force` rightly left a provider out. A second reindex from the same backup then listed its removed content.

**Cause.** The opening merged the worker's notes into the head that the chain had reached, although the provider was still held for a later one.

**Fix.** A worker keeps one note for each cluster that has read a chain, and a cluster's steps replace only its own. An opening changes no head. It only records that later backups need not be told, since they know. A note is dropped once a cluster made from such a backup has a note of its own.

**Cost.** One more line for each publisher after a reindex. Restoring the same backup again also undoes `provider accept-rollback`, so that must be repeated.

**Tests.** `TestAnOpeningSparesOnlyLaterBackupsItsNotes`, `operator/forced-open-erases-noted-removal`.
