# Lookups went to the index although the reader was given a local copy

Found by a model that did not write the code.

- **Showed:** `clients/relay-overrides-local-copy`: a relay that was left in the settings replaced the copy. A stopped copy on another machine also let lookups go to the index's URLs beside it, which was a known issue.
- **Cause:** A relay silently replaces the find URLs. Without one, only a URL on loopback was awaited as a possible copy.
- **Fix:** A copy serves only plain HTTP, usually on loopback. Both clients refuse a URL with either trait beside a relay, since asking it could reach the index. Without a relay, they await one that has a trait which another URL lacks. An index's HTTPS URL beside a relay still works. [What is left](../what-a-reader-cannot-know.md).
- **Tests:** `TestAURLThatMayBeACopyIsRefusedBesideARelay`, `TestNoLookupIsSentBesideAStoppedCopyThatItsURLSetsApart`, and their twins in `js/test/indexes.test.ts`.
- **Cost:** a reader with both HTTP and HTTPS URLs of one index cannot start while one of the former is down, unless the index lists that one.
