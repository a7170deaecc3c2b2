# Caps missed retries and wide lookups, and counted a relay's downloads

Found by a model that did not write the code.

- **Showed:** `operator/metadata-ignores-cap` gave 170 answers a second under a cap of 10. In `record/relayed-records-use-up-cap`, idle gateways used up their relay's cap. By reading, a lookup for thousands of keys took one token.
- **Cause:** A retry had no account. An encapsulated request is charged before it is opened, when a lookup and a download look alike. Only floors knew of sizes.
- **Fix:** Each try of `/metadata` is charged, so it waits for a token. A download's token is given back, and it is never counted. Past its cap, a relay still has 1,000 requests a second opened at each server, in case they are downloads. A lookup takes a token for every 64 keys, but at most half a second's, so that it leaves no debt for others who share the cap.
- **Tests:** `TestRetriesOfMetadataKeepTheirAccount`, `TestARelayPastItsCapStillGetsRecords`, `TestWideLookupsTakeMoreOfACap`.
- **Left:** a relay that is more than 1,000 requests a second past its cap at one server has a part of its downloads refused. Telling them apart by size would change the protocol.
