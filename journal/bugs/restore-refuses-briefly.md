# Some lookups are refused for a moment after a restore from the archive

Found by a model that did not write the code. It is not fixed.

**How it showed.** The catalog was lost while a provider was advertising. From about 4 s after the restored members had started, every node refused one bucket for 1 to 1.5 s, in five runs of nine on a busy machine. In a sixth, that bucket was in doubt when the catalog died, and was refused until the restore, as the manual says. A catalog that was lost while idle cost no lookup. No answer was wrong.

**Cause.** The archive had changes that were not known to be visible. A restored leader grants no lease until it has published them, since the old one may have. So the panel goes on granting, and the round must wait until the grants from before its target have run out. Lookups that those changes touch are in doubt meanwhile, and a node without the leader's lease refuses them.

**What was considered.** Stopping the panel's grants first would refuse every lookup, and not only those. Granting leases before the round could take back a change that the old catalog had shown. Holding the lookups would take up to 2.5 s each. A real cure lets the panel's bounds prove what the old catalog can have published. That changes the lease protocol and its models, and was not built.

**Tests.** `operator/restore-refuses-briefly MODE=busy` shows it in most runs.
