# A gateway's copy of the records failed where having none worked

Found by a model that did not write the code.

**How it showed.** All lookups failed for 6 to 8 s after one of two relays was cut off (`clients/cut-relay-stalls-the-copy`). At 128 kbit/s, a third of a burst failed (`copy-fails-on-narrow-link`), and the download never ended (`copy-download-never-ends`). A relayed gateway that outgrew its copy failed until it was restarted.

**Cause.** An update waited 15 s at one relay. The copy moved past a slow answer's span. A page had 30 s, however steadily it arrived. And a relayed gateway may never go back to whole records, or the index could mark it.

**Fix.** An update goes to another relay too after 2 s of silence, and has 15 minutes while bytes arrive. One that stops half way is asked for again after 4 s (`clients/relay-lost-in-update-stalls-copy`, `TestAnUpdateThatStopsHalfWayIsAskedForAgain`). A lookup keeps the versions that it began with. Outgrowing has no cure that is private, and nor has a stalled first download, short of failing every lookup until it ends. So behind a relay the default is now no copy. Such a gateway's lookups take about eight times the bytes, and cost the relay and the index what an app's answer does.

The default is now [the relay's shared copy](../shared-records.md).

**Tests.** `TestAnUpdateMovesOnFromARelayThatIsCutOff`, `TestASlowAnswerIsOpenedWithTheCopyThatItsLookupBeganWith`, `TestAPageOfRecordsMayTakeMinutesWhileItArrives`, `TestARelayedGatewayKeepsNoCopyUnasked`.
