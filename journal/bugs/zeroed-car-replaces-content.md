# An unfinished CARv2 of full length passed as whole, and replaced content

Found from reading, by a model that did not write the code.

**How it showed.** A file had zeros in place of its last blocks, as a download that reserves its space leaves it. `publish --replace` exited with 0, and unlisted those blocks.

**Cause.** Zeros after a block count as padding, and a CARv2's length was taken as proof that no block was missing.

**Fix.** The length is proof only if blocks fill it. Otherwise the DAG must be whole, as in a CARv1.

**Cost.** A CARv2's links are now decoded too, and its hashes are kept in memory.

**Tests.** `publish/zeroed-car-replaces-content`, `TestAnUnfinishedDownloadOfFullLengthIsRefused`.

**Again, without a root.** A shard's empty root shows nothing missing (`publish/zeroed-shard-replaces-content`). Trying every place for the zeros to begin showed two more ways: after a whole DAG but before unlinked blocks, and at the length of a block's digest, since an empty digest matches any data. Zeros after blocks now pass only in a file of a Filecoin piece's size that holds its root's whole DAG. An index that ends in zeros is refused too, unless they begin within its last offset.
