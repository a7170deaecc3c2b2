# One index could get the chain that was meant for another

Found by a model that did not write the code.

**How it showed.** With one key and one port, the real index polled and applied the staging folder's chain (`publish/other-index-gets-the-chain`). A new index at an old URL also got the chain if one status request failed.

**Cause.** Every folder answered at the same path, and a failed check counted as passed.

**Fix.** Each index is sent to a path made from its ingest URL, which only folders meant for it answer. A path for each folder would have changed whenever a folder was lost. Folders of earlier releases keep the bare URL, which their indexes poll. Nothing is announced until a known index has shown that it is the same.

**Test.** `TestAFolderDoesNotAnswerAnotherFoldersIndex`, `TestAnIndexThatCannotSayWhoItIsGetsNoAnnounce`.
