# A failed resolver deleted providers that have a DNS name

Found by a model that did not write the code.

- **Showed:** `chains/failed-resolver-deletes-providers`. The workers restarted while their name server failed, and 10 of 10 providers were hidden and deleted.
- **Cause:** A name that could not be resolved counted as silence, and a publisher at an IP address vouched for the workers' network.
- **Fix:** When a dial by name fails, the worker resolves that name, and then the last one at which any publisher answered. If neither resolves, the failure is its own, as in [full-descriptors-delete-providers](full-descriptors-delete-providers.md). The kind of DNS error decides nothing: a dead domain can give SERVFAIL for ever, and a broken resolver can deny every name.
- **Test:** `TestANameThatFailsIsThePublishersFaultOnlyIfAnotherResolves`.

The cost is that a worker whose only named publisher has lost its name never counts that as silence. The chain's status says to check both the resolver and the name.
