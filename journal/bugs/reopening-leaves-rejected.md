# Opening an index lost the advertisements that it had rejected while closed

Found by a model that did not write the code.

- **Showed:** `chains/reopening-leaves-rejected`, by the setting or by the workers' flag. A hosted provider's removal and addition stayed rejected, and its next advertisement made that final.
- **Cause:** Only a command about one provider reconsidered its lists. Opening permits every unlisted provider at once, and a flag is not in the log at all.
- **Fix:** Under rules 8 the ledger goes by the steps, which say whether they were planned for an open index. One row says that a provider's lists have been reconsidered since a closed step last touched them. Without it, nothing of that provider is applied on any chain, and the next step opens the lists. Rules 7 wrote no such rows, so the rise mends all that nothing has overtaken yet.
- **Test:** `TestNothingOvertakesARejectedAdvertisementThatIsNowPermitted`, `TestAProviderEndsWholeHoweverOftenItsPermissionChanges`, `TestTheRiseAppliesWhatAnOpeningHadLeftRejected`.

Two other ways were weighed. Having `settings set` open the lists misses the flag and a restore. Searching the lists for a permitted item before each advertisement needs no row, but reads another chain's whole list of forbidden items in every step.
