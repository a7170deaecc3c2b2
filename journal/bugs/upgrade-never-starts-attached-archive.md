# An archive that 949f21bb had attached and never written to stopped all changes after the upgrade

Found by a model that did not write the code.

**How it showed.** The store had been mended, but status called it the wrong one until `archive detach`.

**Cause.** A new flag said that an attachment's log was still to be started. That release's record lacks it, so its log counted as begun.

**Fix.** The flag now says the opposite: that [most members have found the log](first-leader-founds-bare-mount.md). A record without it is started, unless a change has become visible since the attach.

**Cost.** If nothing has changed since 949f21bb attached an archive, the first start after the upgrade needs its volume mounted, as an attach does.

**Tests.** `operator/upgrade-never-starts-attached-archive`, `TestAnAttachmentThatAnEarlierReleaseNeverWroteIsStarted`.
