# An exporter gave out a denied provider's entries

Found by a model that did not write the code.

- **Showed:** `clients/conversion-exports-denied-entries`, in both modes.
- **Cause:** The exporter filtered pages by an older list of denied providers, and of their large contexts.
- **Fix:** Each part is filtered by a list that was asked for after its pages were read, and by contexts that were followed through the changes up to those pages. Having the nodes filter would have needed a new message, and so a wait for the upgrade's end.
- **Cost:** While a provider is denied and the index changes, a part waits for the next file of changes. One exporter then writes a base at no more than about 32 MiB/s. A base also stops while the catalog is away.
- **Tests:** `TestAnExporterGivesNoEntryOfADeniedProviderHoweverItsContextsChange`.
