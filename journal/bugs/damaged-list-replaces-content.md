# A damaged list was read in part

Found by a model that did not write the code.

- **Showed:** `publish --replace` withdrew most of a context and exited 0. Its list had a page of zeros, or all rows of `ipfs pin ls` on one line, or was several URLs in one argument.
- **Cause:** Zero bytes counted as padding. All that followed `recursive` counted as a pin's name, and all that followed a URL's root as a path.
- **Fix:** A line with a zero byte is an error in every kind of list. So is a name that has another of Kubo's rows, or a path that has another hash after a separator.
- **Test:** `TestReadNamesTheRowThatItCannotUse`, `TestParseTakesEveryForm`, and `publish/damaged-list-replaces-content`.
