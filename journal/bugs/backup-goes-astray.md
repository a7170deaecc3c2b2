# A backup was reported, and was not where it had been sent

Found by a model that did not write the code.

- **Showed:** `operator/backup-goes-astray`. A symbolic link was replaced, and its target kept the old backup. `/dev/stdout` and `-` left the output empty, and a pipe made the command hang.
- **Cause:** The command read FILE and renamed a draft over it, whatever it was.
- **Fix:** One function finds the destination of every saved file. It follows links, and refuses what is not a regular file. `-`, or a name of standard output, streams the backup there.
- **Test:** `TestAFileEndsUpWhereItWasSentOrIsRefused`. The script covers standard output.
