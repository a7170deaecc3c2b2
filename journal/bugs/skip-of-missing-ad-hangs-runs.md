# After `provider skip` of a missing advertisement, every `publish` run hung

Found by a model that did not write the code.

**How it showed.** Runs waited for their whole timeout and named no context, and `--replace` stopped after its first stage (`publish/skip-of-missing-ad-hangs-runs`).

**Cause.** The skip loses the unread advertisements before the missing one. They stay `unknown`, which was taken for "not yet".

**Fix.** One that is unknown after the index has finished with the head counts as skipped, so runs name its context and `--replace` mends it.

**Test.** `TestAnAdvertisementThatTheIndexWentPastUnreadIsNamed`.
