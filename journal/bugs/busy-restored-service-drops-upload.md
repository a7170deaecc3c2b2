# A busy restored service removed an upload that its folder lacked

Found by a model that did not write the code.

**How it showed.** A service was restored from a replacement's first stage, and went on adding to that context. It finished the replacement, and an upload of the lost branch was gone (`publish/busy-restored-service-drops-upload`).

**Cause.** The index's count was compared with all that the folder had given, so an addition that it had yet to read hid the lost one.

**Fix.** The stage follows only if what the index had committed just before explains its count. If only later additions could, the run asks again.

**Test.** `TestAnUnreadAdditionDoesNotHideALostOne`.
