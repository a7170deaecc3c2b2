# A followed indexer could redirect a worker into its own network

Found by a model that did not write the code.

- **Showed:** `guards/followed-indexer-redirects-inward`: a server on the worker's loopback got a GET.
- **Cause:** The importer used Go's default client, which follows any redirect. It also exempted chains at the indexer's own host from the guard, even if that host was public.
- **Fix:** `outside.StayOnServer` follows a redirect only within the named server, or to HTTPS. Only a private indexer's host is exempt. A lint rule forbids the default client in the product.
- **Test:** `TestAnIndexerRedirectsToNoOtherServer`.
