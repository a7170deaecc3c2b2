# Settings were silently misread

Found by a model that did not write the code.

- **Showed:** `tools/settings-file-misread`: a list on several lines kept its first, `dir: ~/copy` made a folder named `~`, and `relay: []` sent lookups directly. `clients/fallback-list-reads-as-one-url` took `A,B` for one URL. In `clients/upper-case-proxy-overrides`, `HTTPS_PROXY` beat `https_proxy`. A JSON file with `\/` was refused.
- **Cause:** Values went to pflag unchecked, an empty list set nothing, and lists of URLs had two types. Programs disagree on which spelling of a proxy's variable counts.
- **Fix:** `checkValue` sees every value from a flag, a variable or a file. No list of URLs may have an empty value, and an empty list of relays is refused. All such lists are split at commas. Two spellings that differ in meaning are refused.
- **Tests:** `TestAMisreadValueIsRefusedFromEverySource`, `TestAMistakeInAFileIsNamedWithItsLine`, `TestAValueIsNotSplitOrRefusedNeedlessly`, `TestEveryListOfURLsIsSplitAtCommas`, `TestTwoSpellingsOfAProxysVariableMustAgree`.
