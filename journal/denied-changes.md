# The changes still have denied content that is advertised later

**Problem.** An exporter leaves denied entries out of bases and repairs, but copies the log into its files of changes as it is. So if a provider advertises a hash after `content deny`, anyone who knows that hash can read from those files who has it, until they expire. An unmodified copy still says that it is denied. `TestKnownIssueTheChangesHaveDeniedContentThatIsAdvertisedLater` shows it.

**The attempt** was a throwaway patch of 33 lines, run on real processes. The exporter noted each denial that it saw in the log, and dropped later entries of those keys. A file of changes listed them as `Withheld`, as a part does, and the copy added that to its state.

| Case | Outcome |
|---|---|
| Deny, then advertise | The changes lacked the entry. |
| Then allow, and ask the patched copy | It fetched the slot, and answered rightly. |
| Then ask a copy of 7273c2bc | **It said "nobody",** and called itself up to date. It skips fields that it does not know. |
| The exporter is restarted between the denial and the advertisement | **The changes had the entry again.** |

So it traded a leak for a wrong answer, and was dropped. A fix needs two more things, of which these options were argued and not built.

**The exporter must know every denied key,** of up to 10 million, from its first second. It has no state, and a base sees a denial only because that lies beside the entries that it hides.

| Option | Cost |
|---|---|
| Read them from the last base and the changes since | Terabytes at each start, and a new series has no base. |
| Ask the nodes about each advertised key | A page read for each entry that is ingested |
| The members filter the feed | A read of their table for each entry |
| The catalog lists them in pages, and the log keeps the list current | New messages after the rise, and over 120 MB. This is the likeliest. |

**Released copies must not answer after such an allow.**

| Option | Cost |
|---|---|
| An item that they cannot decode, in each file that withholds | Any provider could stop them all by advertising one denied hash. |
| The exporter refuses them heads once a withheld key is allowed | Each file must carry all that is still withheld, and one routine allow stops them until they are upgraded. |
| The exporter puts the entries into the changes at the allow | It needs the same list. Nodes give entries of a later position than the file's, so a context that was removed in between would be missing from a state that had it. |
