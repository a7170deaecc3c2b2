# Input that was no hash read as "nobody has it"

Found by a model that did not write the code.

**How it showed.** The Go client looked up a CID's bytes or text as if they were a multihash. About one checksum in 400 passed the gateway and the TypeScript client, which also took a CID from a URL's query (`clients/non-multihash-reads-as-nobody`, `js-misreads-text-as-nobody`).

**Cause.** Each reader had rules of its own.

**Fix.** All follow the cases in `client/testdata/names.json`. Bytes must have the form of a multihash, and a known function if they are as long as a usual digest. Codes for private use count as known, which they did not at first (`clients/acknowledged-hash-is-refused`). About one digest in 4,000 is a valid multihash of a known function, and nothing can tell it from one. Each lookup decodes two more numbers.

**Tests.** `TestWhatIsNoHashIsAnError`, `js/test/names.test.ts`.
