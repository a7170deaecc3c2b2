#!/usr/bin/env python3
"""Shows that `publish --replace` never finishes when the index waits at the old content of that same context (I10, I22, I24).

The first stage is appended behind the stuck advertisement, and the removal that would supersede that one now waits for the first stage.
  quota    an addition by mistake passes the quota; the replacement is small, and fits many times
  missing  the folder has lost a block of entries, and the operator resets the provider; publish itself advises "--replace the context"
The run fails, the old content is not withdrawn, and nothing that the provider publishes later gets through. 202b94c finishes the first case.
CONTROL=1 leaves out the quota and the loss. CASES picks some.
"""

import glob
import os
import hx


def scenario(w):
    index, shown = w.up(), []
    for case in os.environ.get("CASES", "quota,missing").split(","):
        old, new, other = hx.cids(case + "old", 100), hx.cids(case + "new", 100), hx.cids(case + "other", 1)
        reach = ["--listen", "127.0.0.1:%d" % (hx.PORT + 30), "--timeout", "15s"]
        provider = hx.provider_of(index.must_publish(case, "--context", "site", "--addr", hx.ADDR, *old, *reach))
        if case == "quota":
            if not hx.CONTROL:
                hx.need(index.admin("provider", "quota", provider, "--hashes", "1000").returncode == 0, "no quota")
            r = index.publish(case, "--context", "site", "--file", w.write("mistake", hx.cids("mistake", 5000)), *reach[:3], "4s")
            hx.need(hx.CONTROL or r.returncode == 2, "the addition was not stopped")
        else:
            if not hx.CONTROL:
                os.remove(*glob.glob(w.path(case, "v1", provider, "bafy*")))
            serve = w.start([hx.HUSHDEX, *index.publish_argv(case, "--serve", *reach)], "serve.log")
            hx.until(lambda: any(s in open(w.path("serve.log")).read() for s in ("lacks", "Acknowledged")), 20)
            print(open(w.path("serve.log")).read())
            index.admin("provider", "reset", provider)
            serve.terminate()
            serve.wait()
        r = index.publish(case, "--context", "site", "--replace", *new, *reach)
        later = index.publish(case, "--context", "other", *other, *reach)
        print(case, r.stderr, index.get("/sync/status/" + provider))
        print(
            "%s: --replace exits %d, and a later run %d; absent: %d of 100 new, %d of 100 old"
            % (case, r.returncode, later.returncode, index.absent(new), index.absent(old))
        )
        if r.returncode:
            shown.append(case)
    return bool(shown), "--replace is stuck behind the content that it replaces, in: " + ", ".join(shown) if shown else "--replace finished"


hx.main(scenario)
