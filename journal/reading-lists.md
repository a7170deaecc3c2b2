# Reading lists and CAR files without losing rows

**Problem.** The first reader split each line into words and skipped everything before the first hash as "titles". So `name,cid / a.txt,n/a / b.txt, / c.txt,CID` published one row and exited 0. To catch damaged hashes it also refused any word with 32 letters or digits, which is what a bundler's `main.<40 hex>.js` is.

## Lists

Kubo 0.40.1 was run on a folder with awkward names to see the real forms. What it showed:

- `ipfs add` prints `added CID name` with the name unquoted, so the name can hold commas, quotes or a CID. No rule about "other words" survives that. These rows are now recognised by their shape, and the rest of the line is ignored.
- `pin ls CID` prints `CID indirect through ROOT`: two CIDs, of which only the first is the row's.
- `pin ls --enc=json` has the CIDs as object keys, and `refs --enc=json` reports a failure as a row with an empty `Ref`. Splitting JSON into words would drop that row, so JSON is parsed.
- `add --enc=json` and `ls --enc=json` print text all the same.

Options for the lines before the first hash:

| Option | Why not |
|---|---|
| Skip them with a note | The bad row of the report would still exit 0 |
| A list of placeholders (`n/a`, `null`, `-`) | Never complete: `pending`, `upload failed` |
| Refuse them all | Refuses every table with a header |
| **Chosen:** a header is a line with a word such as `cid`, and all below it are rows. Without one, only a phrase that has no delimiter is a title. Every title is reported. | A header such as `Datei;Inhalt` is refused, with the line and the fix |

Two more silent faults turned up on the way. A row whose name starts with `#` was a comment. And one SHA-256 checksum in about 500 has a second byte that fits the multihash length, so a checksum column could give a hash. A bare multihash now needs a known function's code, and a table keeps to one column.

## CAR files

A CARv2 names its length, so the cut file of the report is easy. A CARv1 has none: cut between two blocks it is a valid file, and only the DAG shows the loss. Parts of a DAG are valid too, and cannot be told from a cut file. Refusing is the safe default, since the cost is one flag (`--partial`), against content that silently cannot be found. Two signs mark a file as whole without the flag: zero padding, and an empty root. The test cuts four kinds of file at every byte.

go-car's `ZeroLengthSectionAsEOF` stops at the first zero and never looks further, so a zeroed stretch would drop the rest. The padding is read to the end. Its index reader allocates the length that the file names, so the index is walked by hand.

## Replacing a context

IPNI removes whole contexts only. A removal and an addition leave content that stays unfindable for as long as the addition takes, and a reader takes that for "nobody has it". A ledger operation that swaps generations would work only with this index. `--replace` writes four advertisements instead: add to a temporary context, remove, add, remove the temporary one. It costs ingesting the content twice, and the chunks are stored once.
