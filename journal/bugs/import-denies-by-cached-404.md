# An import denied a provider because of a 404 that a CDN had kept

Found by a model that did not write the code.

- **Showed:** `operator/import-denies-by-cached-404`: its content read "nobody" after `Ready for readers`, also after a second import.
- **Cause:** Two 404s a second apart counted as a block, whatever their `Age`.
- **Fix:** A 404 from before the import began asking proves nothing. The import asks once more with a query, and otherwise counts the provider as missing until the 404 expires or the operator decides. It also says when the other indexer serves a provider that is denied here.
- **Test:** `TestACached404DeniesNobody`.

A cache that sends no `Age` cannot be told from the indexer itself.
