# New checks refused set-ups that were sound

Found by a model that did not write the code.

- **Showed:** `clients/released-setups-are-refused`: `car-mirror: []` stopped a worker, and a keyed copy refused the name in its own `--listen`. Seen once each: `NO_PROXY` and `no_proxy` in different orders, `host.docker.internal`, a browser's extension, and an HTTPS URL beside a stopped node's HTTP URL. None was released.
- **Cause:** Each check refused more than the mistake that it was for.
- **Fix:** An empty list sets nothing, except for `relay`. Two spellings of a proxy's variable are compared by their meaning. A host name is refused only if a stranger could have it in the public DNS, and it is not the server's own. Extensions are let in. A URL of plain HTTP [is not awaited if the index lists it](../what-a-reader-cannot-know.md).
- **Tests:** `TestAValueIsNotSplitOrRefusedNeedlessly`, `TestTwoSpellingsOfAProxysVariableMustAgree`, `TestPagesFromElsewhereAreToldFromLocalPrograms`, `TestAKeyedCopyAnswersToTheNameThatItListensOn`, `TestASilentURLOfPlainHTTPIsAwaitedBesideHTTPSUnlessItIsTheIndexs` and its twin in `js/test/indexes.test.ts`.
- **Still refused:** `Origin: null`, which any page can send from a sandboxed frame.
