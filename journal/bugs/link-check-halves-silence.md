# The check of the link halved the count of silence

Found by a model that did not write the code.

- **Showed:** With `--poll 1s` and `hide-after` at 20 s, a silent provider was hidden after 66 s, where 7273c2bc took 36. No release had this.
- **Cause:** The check runs while a request fails. It had to be later than that request's end, so only every other round counted.
- **Fix:** It has to be later than the request's start.
- **Test:** `TestASoundLinkLetsEveryRoundOfSilenceCount`, and the set-up of `operator/reindex-opens-without-unhidden-provider`.
