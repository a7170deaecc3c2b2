# A restore lost what a wider policy had let in since the backup

**Found by** two models that did not write the code, independently (`operator/restore-drops-rejudged`).

**How it showed.** An advertisement was rejected for lack of a right, a backup was taken, and the right was given. After `restore --keep --reindex` the advertisement was rejected again, so its hashes read as absent, or its removal was undone. `catalog open` succeeded.

**Cause.** [Refilling](../refilling.md) keeps the backup's decisions, rejections included. `KeepPolicy` copied the newer policy in, and did not do what the orders had done. It also compared only the two policies, and so missed a right that had come and gone.

**Fix.** A policy counts the orders that widened and narrowed it. If it has widened since the backup, the chains judge their rejections again. If it has narrowed, a rejection keeps the index closed.

**Tests.** `TestARestoreKeepsWhatAWiderPolicyLetIn` and `TestARightThatCameAndWentSinceTheBackupIsADoubt`.
