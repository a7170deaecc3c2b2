# Readers listed an extended provider without addresses, and lost a protocol behind a bare HTTP one

Found by a model that did not write the code.

**How it showed.** Advertisements that follow the IPNI specification got other answers than it defines (`publish/ipni-spec-mismatches`, cases `no-addresses` and `bare-protocols`).

**Cause.** Both clients followed go-libipni, which lists such a peer, and writes a length behind 0x0920.

**Fix.** Another peer without addresses is skipped, by both clients and in `/providers`. Behind 0x0920 and 0x0930, a number of 0x0900 or more is the next protocol: metadata has at most 1,024 bytes, so it cannot be a length, and both spellings read. The catalog classes contexts that way from version 4 of its rules. A context keeps an earlier class until it is next advertised.

**Test.** `TestOpenerFollowsRecordsAndExtendedProviders`, `TestHTTPProtocolsMayHaveNoPayload`, `TestAProtocolBehindABareOneMakesAnotherClass`, and in TypeScript `metadata.test.ts` and the published case "A provider in its own list".
