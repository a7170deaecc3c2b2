# A table's header named one column, and another was read

Found by a model that did not write the code.

**How it showed.** `content deny` took down the CIDs of a second column, and exited with 0 (`publish/table-reads-other-columns`). `publish` and `find` share the reader.

**Cause.** The delimiter came from the first row alone, a row with another number of cells was read as if there were no header, and a table aligned with spaces passed for the output of `ipfs ls`.

**Fix.** A header that names a column gives the delimiter, or the positions, and no row is read in any other way. A row whose cells may have moved stops the command. So a name with an unquoted comma before the column, which used to pass, is now an error.

**What that broke,** as another model showed. A row that was not aligned rune for rune was split at spaces, and trusted if the count was right (`publish/unaligned-row-reads-other-column`). Positions are now counted in a terminal's columns, and if the first row is aligned, all must be. In a table that is not, a row may have only one hash, unless the column is the first or last.

**Test.** `TestAHeaderHoldsForEveryRow`.
