# A restored `publish` folder guessed wrongly

Two suspicions from reading the code both proved true, and writing the second one's test showed a third bug.

**An empty list of heads started the chain again.** A folder that is copied during a run may name a head that it lacks. `Repair` then goes back to the last head in its list. That list is not synced, so a crash or a copy can leave it empty, and an empty list was taken to mean that nothing had ever been the head. A list that names nothing now counts as no list. One that names only heads which the folder lacks is refused while the folder holds a chain. `TestRepairStartsNoChainAgainThatTheFolderHolds` shows both.

**At other indexers, a copy from the middle of a replacement repeated it,** and so removed all that had been added to the context since. Hushdex lists a provider's contexts, which shows that the replacement has ended, but IPNI has no such request. It does have `LastAdvertisement`. If the indexer has acknowledged the first stage, and its last advertisement is not in the folder, a lost branch has gone on from there. The replacement is then given up, as it is at Hushdex. That must be asked before the announce, which may make the folder's own head the last advertisement. Refusing the run was the other option, but with two such replacements no single run could have cured it. `TestACopyFromDuringAReplacementUndoesNothingLaterAtOtherIndexers` shows it.

**Any indexer that gave a `State` was taken for Hushdex,** and asked for its list of contexts until the run timed out. IPNI's specification now has states too. Only `acknowledged` means Hushdex. `TestPublishingToAnIndexerWithIPNIsStates` shows it.
