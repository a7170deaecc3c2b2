# A relayed reader's retries showed the index which lookups were its own

Found by a model that did not write the code.

**How it showed.** The index filled a reader's link or its relay's memory with large answers, and saw which other lookups were then sealed anew. That worked on every reader that used POSTs, and on a stream whose link was full for a second. A burst of 20 on a narrow link also took 62 to 77 answers.

**Cause.** By its own signals, a lookup behind a full link looks like one that is lost, so the reader must repeat it. The relay passed each repeat on.

| Attempt | Result |
|---|---|
| After a failed POST, wait for the try's own second to end | No cure: the index may answer a lookup at once, and see it come again. |
| Never repeat a POST | Every lookup that met a dead relay, a forgotten connection or a silent front failed. |
| **Repeat the same bytes, and let the relay drop them** | Kept |

**Fix.** Both clients repeat a late lookup as the same bytes, to the same relay. That remembers requests as a front does, and answers a copy with 409. So a forgotten connection still costs a second, and the index sees nothing. The relay makes the retries that the index causes, as it did for streams. RFC 9458 forbids that unasked, so a POST asks for it in `Accept`, which needs no CORS. A reader seals anew only for what the index cannot cause, and finds that out by `OPTIONS`.

**Cost.**

- A frozen relay holds its lookups for about 3 s, where it took one. They fail if [the link is also full](bugs/slow-answers-keep-frozen-relay.md).
- A lookup fails if its connection goes silent for good after the relay has had it.
- A POST now fails where a stream's lookup did: if the relay's only front, or its whole way to the index, is lost after it has forwarded the request, or if the connection closes within a minute of an eviction.
- A relay takes 16 MiB more, and a lookup that is late costs it an `OPTIONS` and up to three small requests.

**What is left.** Other relay software, and that of 949f21bb, passes repeats on, which `TestKnownIssueOtherRelaySoftwareShowsTheIndexARepeatFromAFullLink` shows. Only the reader can retry there, so the first two attempts above are all that it could do. A reader with several relays that sees nothing arrive for 2 s must take its relay for frozen.

**Tests.** `TestFillingTheRelaysMemoryShowsNoReadersLookups`, `TestAJammedLinkMovesNoTryOfAPOST`, `TestAStarvedConnectionShowsTheIndexNoRepeat`, `TestABurstOfRelayedLookupsCrossesANarrowLink`, and the last four in `js/test/relay.test.ts`.
