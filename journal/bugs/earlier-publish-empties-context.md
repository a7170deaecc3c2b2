# ab2859b0's `publish` emptied a context from a restored folder

Found by a model that did not write the code.

- **Showed:** A later release sent a first stage again to get past the quota, and its second stage then waited. On a copy of the folder from before that, ab2859b0's command removed the temporary context, which was all that listed the content, and exited with 0.
- **Cause:** The index called the first sending `superseded`, which says that its context was removed. That context was live, and the old program believes the word.
- **Fix:** Such an advertisement is `skipped` while its temporary context holds a whole sending. Every release tried then stops with 2, and asks for a `--replace`. Under rules 8 its row keeps the context's ID for that.
- **Not chosen:** No file can fence ab2859b0 alone, since it reads a folder just as 7273c2bc does, and a fence would miss the copies that exist. A new ID for each sending would not help where 7273c2bc has made the room.
- **Left:** A first sending that was passed over before the rise, with none of its entries taken, has no ID in its row and stays `superseded`.
- **Tests:** `TestNoReleaseEmptiesAContextFromACopyOfAFolderThatHasSinceMadeRoom`, with all three programs.
