#!/usr/bin/env python3
"""Shows that a restored folder removes the `replacing-...` context that alone holds acknowledged content (C1, I24, I25).

providers.md: "If it lacks the old content too, it names that context, and leaves it until you replace or remove yours."
A context was once replaced, the folder backed up, more added, and a --replace that keeps everything killed in its second stage.
Lookups are still right. A run without --context from the backup exits 0 without a word, and all of the context is gone.
It takes the replacement from before the backup for a new one whenever the folder has no note of what was settled at that URL:
  url    the run names the index's other ingest URL
  notes  indexes.json is as release 202b94c writes it; with OLD_BIN_202B94C that release makes the folder
CONTROL=1 uses the same URL and notes. CASES picks some.
"""

import json
import os
import shutil
import subprocess
import hx


def scenario(w):
    index, shown = w.up(), []
    for case in os.environ.get("CASES", "url,notes").split(","):
        old, later = hx.cids(case, 100), hx.cids(case + "later", 100)
        reach = ["--listen", "127.0.0.1:%d" % (hx.PORT + 30), "--timeout", "60s"]
        earlier = case == "notes" and not hx.CONTROL and os.environ.get("OLD_BIN_202B94C")
        program = os.path.join(earlier, "hushdex") if earlier else hx.HUSHDEX
        for args in (["site", "--addr", hx.ADDR, *old], ["site", "--replace", *old], ["other", hx.cid("other")]):
            r = subprocess.run([program, *index.publish_argv(case, "--context", *args, *reach)], capture_output=True, text=True)
            hx.need(r.returncode == 0, r.stderr)
        provider = hx.provider_of(r)
        shutil.copytree(w.path(case), w.path("backup-" + case))
        if case == "notes" and not hx.CONTROL and not earlier:
            notes = os.path.join("backup-" + case, "v1", provider, "indexes.json")
            w.write(notes, json.dumps({url: {"confirmed": True} for url in json.load(open(w.path(notes)))}))
        index.must_publish(case, "--context", "site", *later, *reach)

        def site():
            return sum(c["Hashes"] for c in index.get("/providers/%s/contexts" % provider)["Contexts"] if c["ContextID"] == "c2l0ZQ==")

        before, new = site(), w.write("new", old + later + hx.cids(case + "more", 400000))
        run = w.start([hx.HUSHDEX, *index.publish_argv(case, "--context", "site", "--replace", "--file", new, *reach)])
        hx.need(hx.until(lambda: site() != before, 90, 0.005), "no second stage")
        run.kill()
        run.wait()
        hx.need(not hx.until(lambda: site() >= 400200, 3), "the kill came too late")
        hx.need(index.absent(old + later) == 0, "content was missing before the restore")

        argv = index.publish_argv("backup-" + case, *reach)
        if case == "url" and not hx.CONTROL:
            argv[2] = index.info["ingest"][1]
        r = hx.run(*argv)
        lost = index.absent(old + later)
        print("\n".join(line[:200] for line in r.stderr.splitlines()) + "\n" + index.publish(case, "--list").stdout)
        print("%s: the run exits %d, and %d of 200 acknowledged hashes are absent" % (case, r.returncode, lost))
        if lost:
            shown.append(case)
    return bool(shown), "content that no run withdrew is gone, in: " + ", ".join(shown) if shown else "nothing is absent"


hx.main(scenario)
