# A replacement in stages, kept in the chain

| Option | Outcome |
|---|---|
| Have the index never pass over entries that a later advertisement uses | Helps with no other indexer, and not with a skip. |
| Two stages: the temporary context, then the rest | A skipped addition is followed by the temporary context's removal, which loses everything. |
| A file that says how far a replacement has come | It can disagree with the head after a crash or in a backup. |
| One fixed temporary ID for each context | A later replacement's removal of it would undo an earlier one that still holds the content. |
| **Three stages, read from the chain** | Built. The target's ID is in an unknown field of the signature's envelope, beside the nonce, since a context ID has no room for another. |

An addition during a replacement goes to the temporary context too, and so outlasts the second stage.

We first meant to remove any `replacing-…` context that a restored folder does not know. But the lost branch may have emptied the target, and no count of hashes tells the first stage from the second. So the temporary ID has tags of the target and of its last advertisement. A folder that has that advertisement sends the old content again, and then removes the stray. Any other leaves it, and names it, until the target is replaced or removed.

That guess was [later deleted](bugs/stray-takes-acknowledged-addition.md), since it lost additions.

It costs two more waits for an acknowledgement. Content that fits a quota once but not twice cannot be replaced without `--remove`, and a replacement that is cut short needs another run, even beside `--serve`.
