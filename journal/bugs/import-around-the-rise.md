# An import closed an index that it could not fill, and undid an earlier `unlist`

Found by a model that did not write the code.

- **Showed:** Before the rise to version 8, `provider import` stopped an empty index's lookups and then failed. After it, `import-policy` allowed a provider that had been unlisted under version 7.
- **Cause:** The command learnt of the version only from its first automatic order. Only rules 8 record an unlisting.
- **Fix:** The command checks the version first. A narrowing counts as an unlisting if the provider has never had a named publisher. A first rule compared the counts, and took a publisher that was revoked and allowed again for one (`operator/import-calls-provider-unlisted`).
- **Test:** `TestAnUnlistingUnderEarlierRulesIsADecision`, `TestAPublisherThatIsRevokedAndAllowedAgainUnlistsNobody`, and `takeover/import-around-the-rise`.
