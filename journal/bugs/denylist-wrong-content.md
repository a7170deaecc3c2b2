# Denylists took down the wrong content

**Found by** a model that did not write the code (`publish/deny-path-rule-hits-root`, `publish/deny-ignores-exception-in-later-file`).

**How it showed.** The rule `/ipfs/ROOT/[id].html` took the whole root down. An exception in a second file was reported and then ignored.

**Cause.** Rules were split at brackets, commas and quotes, which left `/ipfs/ROOT/`. Each file was settled by itself.

**Fix.** A path is kept whole up to white space, in denylists and plain lists alike. The last rule for a hash counts over all files in order, and a CID on the command line counts last.

Another model that did not write the fix found the same fault with `#` and `?` in a file's name (`clients/deny-name-with-hash-sign-hits-root`). They end a path only in a URL.

**Tests.** `TestDenylistRules` in `hashlist`, and `TestTheLastRuleOfAllFilesCounts` in `cmd/hushdex`.
