# After a denial, `/metadata` gave metadata that had been replaced

**Found by** a model that did not write the code.

**How it showed.** A provider was rebuilt with `reset --forget`, changed a context's metadata, and was denied, all within 10 s. `/metadata` then gave the metadata from before the change (`tools/denied-provider-shows-old-metadata`). Release 949f21bb does so too.

**Cause.** A node keeps its view from before a rebuild's swap, for lookups that are under way. It turned to that view whenever the present one showed no record. A denial hides the newer record, and nothing noted that it had been shown.

**Fix.** The last record that was shown decides, and is served only if its provider is still shown, or was until a swap. So while a node has older views, it also keeps the one from before a denial.

To stop at any hidden record would have been simpler, and wrong twice. A rebuild's hidden records would cut the grace after a removal short. And a context that is removed around the denial leaves no hidden record.

**Cost.** A change with a hidden provider's record starts a write of its own. A denial's view counts towards the limit on kept views.

**Test.** `TestADenialBringsBackNoReplacedRecord`.
