#!/usr/bin/env python3
"""`catalog backup FILE` hangs for ever, in silence and deaf to SIGTERM, in the usual cron line `flock FILE.lock hushdex catalog backup FILE`.

Trigger: the job's own lock is named FILE.lock. With `flock -n`, every later run is skipped too, so backups stop for good.
CONTROL=1: the job's lock has another name.
Promises O13 (a backup succeeds or fails), O29 (commands go on working after an upgrade). No page names FILE.lock.
Cause: admin.lockBeside waits for FILE.lock without a limit, a context or a message.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan().start().await_healthy()
    backup = c.path("backup")
    command = [c.program, "catalog", "backup", backup, "--catalog", c.catalog(), "--credentials", c.credentials]
    c.children.append(job := spawn(["flock", "-n", "--no-fork", backup + (".cron" if CONTROL else ".lock"), *command], c.path("job.log")))
    ended = until(lambda: job.poll() is not None, 75)
    job.terminate()
    stopped = until(lambda: job.poll() is not None, 5)
    return not ended, "ended: %s; after SIGTERM: %s; backup exists: %s; it said %r" % (ended, stopped, os.path.exists(backup), open(c.path("job.log")).read())


main(test)
