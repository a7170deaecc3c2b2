# Slow links and ordinary habits of object stores stopped the archive

Found by a model that did not write the code.

- **Showed:** `operator/slow-store-never-refills`: a restore over 5 MiB/s never ended. `operator/object-store-habits`: one cut download ended a restore, a renewed key was not used, and two kinds of store refused every request.
- **Cause:** A download had a deadline by its size, which parallel ones missed together, and one attempt. The SDK reads its credentials file once, sends checksums in trailers, and signs `Accept-Encoding`.
- **Fix:** A request ends only after silence, and a cut download goes on where it stopped. The credentials file is read again each second. Uploads carry `Content-MD5` in place of trailers, and `Accept-Encoding` is set after signing.
- **Cost:** A store that trickles is waited for without limit.
- **Tests:** `TestASlowDownloadFinishes`, `TestAnUploadThatDrainsSlowlyGetsLongerEachTime`, `TestADownloadThatBreaksOffIsTriedAgain`, `TestRequestsHaveOnlyWhatCommonStoresAccept`, `TestARenewedKeyIsUsedWithoutARestart`.
