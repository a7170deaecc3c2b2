# A dead server that sent `Retry-After` took 60 times as long to be hidden

**Found by** a model that did not write the code, from reading.

**How it showed.** A proxy answered every request with 503 and `Retry-After: 3600`. Under `--hide-after`, only a minute of each hour counted as silence.

**Cause.** A pause that a publisher had asked for never counted, since it may well be up meanwhile.

**Fix.** A pause counts once the request for the head after it has failed, if the one before it had too. Nobody is hidden during a pause, so hiding can be up to an hour late.

**Tests.** `TestAPauseBetweenTwoFailuresIsSilence`.
