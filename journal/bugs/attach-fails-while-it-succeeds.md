# `archive attach` exited with 2 while its copy was being made

Seen once by a model that did not write the code.

**How it showed.** That run left no details. The symptom repeats if members have just restarted and the old attachment is unmarked, since they give another catalog 3 s to object.

**Cause.** The command took the first failed verification for final, as it did an election.

**Fix.** It tries again until the failures have lasted for 30 s, as `archive snapshot` does.

**Cost.** An attach that cannot succeed takes 30 s to say so.

**Tests.** `operator/attach-fails-while-it-succeeds`, `TestAnAttachOutlastsAnElectionLateInItsCopy`.
