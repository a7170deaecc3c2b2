# Allowing a tiny provider made copies download everything

Found by a model that did not write the code.

- **Showed:** `clients/tiny-allow-restarts-copies`: after `provider allow` of 3 hashes, a copy fetched all 135 MB and refused lookups for a minute.
- **Cause:** A part named its whole span for one entry of a denied provider, and the copy held those spans against the sixteenth.
- **Fix:** A part names the entries' own slots, unless they are over four and over a sixteenth of its span. The copy holds what a repair would fetch against the sixteenth. The same allow now takes 2 s, and refuses nothing.
- **Cost:** A copy saves up to 4,096 spans, or 115 kB, for each denied provider with a few thousand hashes. Past that it keeps one span. A base from before the fix still has the wide spans.
- **Test:** `TestALocalCopyFetchesOnlyTheSlotsOfASmallAllowedProvider`.
