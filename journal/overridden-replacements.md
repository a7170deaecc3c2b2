# A replacement removes an earlier one only on the index's final word

**Problem.** A replacement that overrode an unfinished one chose, as it was saved, which earlier temporary contexts to remove at once. It chose from a survey of the index: what that listed, how far it had committed, whether it had read another branch, and whether the target was empty. With no answer it took the folder's word. Three patches had each added a case, and `publish/restored-replace-unlists-all` got round them all: content that every version had was unlisted for seconds.

**Rule.** The first stage removes nothing, and asks the index nothing. An overridden temporary context goes when the index has acknowledged a later first stage, or has passed over all that the context was given.

| Option | Outcome |
|---|---|
| Refuse an overriding replacement while the index cannot be asked | An answer is no help: a first stage that is unread now may be acknowledged a moment before its removal. And a service could not save changes in an outage. |
| Wait for a verdict on the earlier replacement before saving the next | `Publish` would need the chain to be served and announced, and would hang in an outage. |
| Remove the earlier context just after the new entries, in the same write | Wrong if the index passes over the new entries. |
| Have the index drop the part of an advertisement that it has passed over | It changes the ledger for one publisher's sake, and frees no room that acknowledged stages take. |
| **Remove on final verdicts, and send the first stage again if it waits** | Built |

**Making room.** What is left of earlier replacements can fill the quota, and the index reads in order, so a removal behind a waiting first stage never reaches it. The publisher therefore appends the removals, a notice that lets the index past that stage, and the stage again. We first meant to send it to a new temporary context. But the part that the index had taken of the first sending would then keep the second out, again and again.

That made a new way to lose content, which we saw before it ran. A copy of the folder from before the second sending finds its first stage superseded, and took that to mean that the replacement had ended. It now removes that context only if the index counts fewer hashes in it than were sent, and lists no earlier one.

**Deleted.** The survey before a replacement, with its three kinds of evidence, and the search for the context's last advertisement. An addition goes to the newest temporary context only. The package is no shorter for it, since making room takes more lines than the guesses did.

**Costs.**

- Replacements that are saved in an outage are all applied, and count against the quota until the index has caught up. Another context's addition that waits at the quota behind them needs the operator. So at most 1,000 of one context may be unfinished.
- If the chain has ever forked, a passed-over context is not removed early, because the other branch may have sent it again. A replacement that needs that room waits for a larger quota or a `--remove`.

**A tester's tries,** by a model that did not write the code:

- The word was not final. Since [a 404 only postpones](postponed-entries.md), a stage that is `skipped` or `superseded` can be acknowledged just before its removal (`publish/room-is-made-of-postponed-stage`). The status now has `Owed` for that, and such a stage stays.
- 206 random histories with quotas, lost blocks, restored copies and ab2859b0's command unlisted nothing. One ended in a wait for quota: a replacement that stopped just before its third stage holds its content twice.
- ab2859b0's command, on a copy from before a second sending, removes the only context that has the content, and exits with 0. A new ID for each sending would avoid that, but each would leave its own pieces in the quota. [The index's status now stops it](bugs/earlier-publish-empties-context.md).

**Tests.** `publish/restored-replace-unlists-all`, `publish/gathered-replacements-fill-quota`, and those in `test/publish_overridden_test.go`.
