# An unfinished CARv2 of full length passed as whole, and replaced content

Found from reading, by a model that did not write the code.

**How it showed.** A file had zeros in place of its last blocks, as a download that reserves its space leaves it. `publish --replace` exited with 0, and unlisted those blocks.

**Cause.** Zeros after a block count as padding, and a CARv2's length was taken as proof that no block was missing.

**Fix.** The length is proof only if blocks fill it. Otherwise the DAG must be whole, as in a CARv1.

**Cost.** A CARv2's links are now decoded too, and its hashes are kept in memory.

**Tests.** `publish/zeroed-car-replaces-content`, `TestAnUnfinishedDownloadOfFullLengthIsRefused`.
