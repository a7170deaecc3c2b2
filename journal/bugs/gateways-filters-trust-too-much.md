# `--public-addrs` kept local names, and `--providers` trusted a line that was commented out

Found by a model that did not write the code.

- **Showed:** `clients/public-addrs-keeps-local-names`, with `kubernetes.default.svc` and `router.lan`. A line of the providers' file that began with `;` was trusted.
- **Cause:** The first had a list of six private zones. The second takes `;` for a spreadsheet's separator.
- **Fix:** Only names under a delegated top-level domain are kept, by the Public Suffix List, and none under `arpa`. A line that begins with `;` is an error, since it may as well be a row with an empty cell.
- **Tests:** `TestOnlyPublicAddressesPass`, `TestAMistakeInAListIsNamed`.
- **Cost:** a top-level domain that is newer than the program's list is dropped.
