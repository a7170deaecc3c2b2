# A gateway that was short of memory emptied a fallback's answer

Found by a model that did not write the code.

- **Showed:** `clients/busy-gateway-empties-fallback`: 521 empty answers beside 2,991 right ones. It came with [an earlier fix](empty-fallback-ends-the-search.md), and was never released.
- **Cause:** Bytes that found no memory were dropped with an error. `json.Decoder.More` drops an error too, so the next read met the end of the body.
- **Fix:** `answerStart` repeats its first error, of whatever kind.
- **Tests:** `TestAnAnswerThatFindsNoMemoryIsNeverJudgedByWhatIsLeft` cuts each form of answer at every byte.
