# Ctrl-C could make `publish` commit half a list, and was ignored during a wait for input

Found by a model that did not write the code.

**How it showed.** The producer died first, and the part read so far became the replacement (`publish/ctrl-c-commits-half-a-list`).

**Cause.** The end of the pipe was seen before the signal had cancelled the context. A blocked read never looked at the context.

**Fix.** Just before it appends, `publish` sends itself a harmless signal, waits for it, and so knows of every signal sent before. Lists and CARs are read through a pipe that a signal closes.

**Test.** `TestAnInterruptedListIsNotPublished`, `TestTheFirstInterruptEndsAWaitForInput`.
