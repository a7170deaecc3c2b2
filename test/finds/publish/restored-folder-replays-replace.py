#!/usr/bin/env python3
"""Shows that a folder which was backed up during a --replace does that replacement again, and withdraws what was acknowledged since (C1, I25).

The backup is made in the first stage, and the run goes on to its end. Later runs publish more. Then the folder is restored, and
`publish` runs without --context, as a `--serve` does at boot. It prints "What the other chain published stays listed", and exits 0.
  add      content that was added to the context later is gone
  remove   the context was removed later, and is back
MODE=more: the run adds to the context. CONTROL=1 makes the backup just after the --replace. CASES picks some.
"""

import os
import shutil
import signal
import hx


def scenario(w):
    index, shown = w.up(), []
    for case in os.environ.get("CASES", "add,remove").split(","):
        old, new, later = hx.cids(case + "old", 100), hx.cids(case + "new", 200000), hx.cids(case + "later", 100)
        reach = ["--listen", "127.0.0.1:%d" % (hx.PORT + 30), "--timeout", "60s"]
        provider = hx.provider_of(index.must_publish(case, "--context", "site", "--addr", hx.ADDR, *old, *reach))

        def head():
            return open(w.path(case, "v1", provider, "head")).read()

        before = head()
        run = w.start([hx.HUSHDEX, *index.publish_argv(case, "--context", "site", "--replace", "--file", w.write("new", new), *reach)])
        hx.need(hx.until(lambda: head() != before, 60, 0.002), "no first stage")
        if not hx.CONTROL:
            run.send_signal(signal.SIGSTOP)  # the copy is then a snapshot
            shutil.copytree(w.path(case), w.path("backup-" + case))
            run.send_signal(signal.SIGCONT)
        hx.need(run.wait() == 0, "the replacement failed")
        if hx.CONTROL:
            shutil.copytree(w.path(case), w.path("backup-" + case))
        index.must_publish(case, "--context", "site", *(later if case == "add" else ["--remove"]), *reach)

        def wrong():
            return index.absent(later) if case == "add" else 100 - index.absent(new[:100])

        hx.need(wrong() == 0, "wrong before the restore")
        r = index.publish("backup-" + case, *reach, *(["--context", "site", hx.cid("more")] if os.environ.get("MODE") == "more" else []))
        print("\n".join(line[:200] for line in r.stderr.splitlines()))
        print("%s: the run exits %d, and %d of 100 hashes are %s" % (case, r.returncode, wrong(), "gone" if case == "add" else "back"))
        if wrong():
            shown.append(case)
    return bool(shown), "a run that asked for no change undid acknowledged ones, in: " + ", ".join(shown) if shown else "nothing was undone"


hx.main(scenario)
