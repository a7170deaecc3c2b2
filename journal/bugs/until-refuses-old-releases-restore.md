# `restore --until` refused the sound archive of a catalog that 949f21bb had restored

Found by a model that did not write the code.

**How it showed.** It asked for `--accept-rollback` because of an unconfirmed command in `admin/orders`, although `archive verify` passed.

**Cause.** That release recorded no ancestors in its segments. A plain restore works them out from the segments that it reads, and `--until` did not.

**Fix.** It does so too, through the log after the point. That costs nothing, since it read those segments already.

**Test.** `operator/until-refuses-old-releases-restore`, which needs that release's program.
