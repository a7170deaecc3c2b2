# One chain could take gigabytes of a worker's memory

**Found by** a model that did not write the code.

**How it showed.** Answers that never ended, from 31 addresses for 32 advertisements, ended one worker after the other (`guards/one-chain-fills-workers`). A block of a million empty maps took 6 GiB (`ingest/small-block-takes-gigabytes`).

**Cause.** A chain's budget charged a guess for each piece. Nothing counted the bodies being read, or the trees that general decoders build.

**Fix.** All publishers of a worker share places for bodies, for requests to further addresses, and for general decoders. A body keeps its place until it is decoded. A publisher gets no more once it holds as many as are free. Places are whole and taken in one order: charging byte by byte would let half-read bodies wait for each other, and cancelling the largest would cancel those that are nearly done.

**Tests.** `TestAnswersThatNeverEndLeaveRoomForAnotherPublisher`, `TestGeneralDecodersWaitForRoom`.
