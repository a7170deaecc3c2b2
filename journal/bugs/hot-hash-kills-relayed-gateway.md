# One hot hash got a gateway behind a relay killed for memory

Found by a model that did not write the code.

- **Showed:** `limits/hot-hash-kills-relayed-gateway`: 1,500 readers asked a gateway of 2 GiB for an answer of 11 MB.
- **Cause:** Up to 2,000 relayed answers were read and opened at once. The budget and the openers bounded only direct ones.
- **Fix:** A response over 32 KiB takes its padded size from the same 128 MiB before it is read, and waits for the same openers. One without room is read to its end, dropped and not asked for again, so the index sees nothing of it. The relay's spool and a front's large lookups took their memory first already.
- **Tests:** `TestRelayedAnswersHaveTheBoundsOfDirectOnes`, `TestAResponseOfUnknownSizeTakesRoomAsItComes`.
