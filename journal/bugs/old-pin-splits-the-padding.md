# With an outgrown pin, the relay saw two sizes of response

Found by a model that did not write the code.

**How it showed.** At 16 times a pin's size, about half of the responses took 64 KiB and half 256, according to the bucket (`clients/old-pin-splits-the-padding`).

**Cause.** The usual sizes ended at 64 KiB. Past that, each answer was padded by its own length.

**Fix.** They go on to 1 MiB, which covers the 60-fold growth through which a pin works. Answers for such pins are larger on average.

**Tests.** `TestAnOutgrownPinsAnswersHaveOneSize`.
