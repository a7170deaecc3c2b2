# A context that was replaced all the time kept `Run` from all other replacements

Found by a model that did not write the code.

**How it showed.** Beside one context that was replaced ten times a second, or after an outage of 20 s, a replacement never got its second stage (`publish/busy-replacement-starves-others`). No release had it.

**Cause.** A try by `Run` lasted until all of its contexts were idle at once, and looked at no others. And one overtaken stage cancelled all that shared its write.

**Fix.** A try ends with the replacements that it began with. A write leaves out only the stages that were overtaken.

**Limit.** The busy context itself keeps its old content until one of its replacements is left alone for an acknowledgement's time.

**Test.** `TestAContextThatIsAlwaysBeingReplacedHoldsUpNoOther`.
