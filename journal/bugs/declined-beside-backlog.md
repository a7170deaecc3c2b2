# A head that extends the chain was never followed

**Found by** a model that did not write the code (`chains/mirror-strands-moved-head`).

**How it showed.** A worker had a backlog, and a mirror applied that and one more advertisement. The provider's next head, a removal, then had no effect however often it was announced.

**Cause.** The walk stopped at the mirror's advertisement, before it reached the backlog, so the head seemed to replace the backlog. The worker declined it, and remembered that for good. Our test found two more forms. At an address that only stands in for home, the head was declined as an unvouched fork. After 30 s of silence it was followed as a provisional branch, which then refused the next removal.

**Fix.** A backlog that another chain has applied is dropped before a walk is compared with it. And whatever was declined beside a backlog is judged again once that backlog is gone.

We did not forget declined heads at every step of the chain. A stranger's old heads would then be walked again and again.

**Test.** `TestAHeadIsFollowedAfterAMirrorHasAppliedTheBacklogBeforeIt`.
