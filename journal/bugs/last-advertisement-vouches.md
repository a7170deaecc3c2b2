# `LastAdvertisement` seemed to vouch for advertisements that had no effect

**Found by** a model that did not write the code (`chains/last-advertisement-not-in-force`).

**How it showed.** The promises called an advertisement acknowledged once `LastAdvertisement` had reached it. That named a superseded one, and passed rejected and skipped ones.

**Fix.** It never names one that has no effect. That now includes one whose entries were given up after a reset, when it is empty and `provider import` goes by `Head`.

**What cannot be fixed.** After a rejected advertisement and a sound one, the sound one is acknowledged, and the field is documented as the newest that is. It cannot both be that and stay behind the rejected one. We kept the first meaning, since its readers need it:

| Reader | If the field stopped before a rejected or skipped advertisement |
|---|---|
| `provider import` from this index, also that of 202b94c | It would say "Ready for readers" with all later content missing. |
| A publisher that waits for the field to reach its head, as our load generator does | It would wait for ever, from the first 404 under `skip-missing`. |
| go-libipni's reader | Unharmed: it reads only the time. |
| `hushdex publish` | Unharmed: it asks for each advertisement's status. |

So only `Indexed: true` acknowledges. The script's variants `rejected` and `skipped` test the other meaning, and still fail.

A second model tried to refute this, allowing for waits. The field can stay behind in only two ways. If the chain waits there, an invalid advertisement stops it for good, removals too, and `skip` does nothing. If the chain goes on, the field is no longer the newest acknowledged, and a publisher that waits for it as documented hangs. Either breaks a released promise.

What could be fixed is that the answer gave no sign. `/providers` now has `PassedOver` whenever the provider's chains have rejected or skipped anything. Without it, `LastAdvertisement` vouches for every earlier advertisement that was not withdrawn.

**Test.** `TestAProviderSaysThatItsLastAdvertisementHasPassedOthers`, `TestTheLastAdvertisementIsNeverOneWhoseEntriesWereGivenUp`, `TestContentThatMovesThroughASupersededContextIsAlwaysFound`.

**A later attempt** left the field empty once anything had been passed over. The variants `rejected` and `skipped` then held. But `TOLD=1`, which waits for the field to name a later, acknowledged advertisement as the docs allow, never saw that. No program can pass both, so it was dropped.
