#!/usr/bin/env python3
"""Shows that clearing a lost replacement undoes an acknowledged --addr, and the --protocol of the very run that clears it (I22, I26).

In the first two cases the folder is restored from before a --replace that was cut short in its first stage.
  protocol  `--context site --protocol http` exits 0, and the context is bitswap
  addr      the provider had moved with --addr since the backup; a run without --addr sends all readers to the old address
  replace   no run is cut short: the same move, and a --replace without --addr from the backup, which names the index's other ingest URL
CONTROL=1 lets the replacement finish before the restore, and keeps the URL. CASES picks some.
"""

import os
import shutil
import hx

NEW = "/dns4/new.example.org/tcp/4001"


def scenario(w):
    index, shown = w.up(), []
    for case in os.environ.get("CASES", "protocol,addr,replace").split(","):
        old, other = hx.cids(case, 100), hx.cids(case + "other", 1)
        reach = ["--listen", "127.0.0.1:%d" % (hx.PORT + 30), "--timeout", "40s"]
        provider = hx.provider_of(index.must_publish(case, "--context", "site", "--addr", hx.ADDR, *old, *reach))
        index.must_publish(case, "--context", "other", *other, *reach)
        shutil.copytree(w.path(case), w.path(case + ".backup"))
        if case != "protocol":
            index.must_publish(case, "--addr", NEW, *reach)
        if case == "replace":
            argv = index.publish_argv(case + ".backup", "--context", "site", "--replace", *old, *reach)
            argv[2] = index.info["ingest"][0 if hx.CONTROL else 1]
            r, got = hx.run(*argv), index.find(other)[0]["records"][0]["addrs"]
            print("replace: the run exits %d, and readers get %s" % (r.returncode, got))
            shown += [case] * (r.returncode == 0 and got != [NEW])
            continue
        new = w.write("new", old + hx.cids(case + "more", 200000))
        run = w.start([hx.HUSHDEX, *index.publish_argv(case, "--context", "site", "--replace", "--file", new, *reach)])
        if not hx.CONTROL:
            hx.need(hx.until(lambda: len(index.get("/providers/%s/contexts" % provider)["Contexts"]) == 3, 60, 0.005), "no temporary context")
            run.kill()
        run.wait()
        if case == "protocol":
            r = index.publish(case + ".backup", "--context", "site", "--protocol", "http", old[0], *reach)
            got, want = sorted({p for x in index.find(old)[0]["records"] for p in x["protocols"]}), ["transport-ipfs-gateway-http"]
        else:
            hx.need(index.find(other)[0]["records"][0]["addrs"] == [NEW], "the move does not show")
            r = index.publish(case + ".backup", *reach)
            got, want = index.find(other)[0]["records"][0]["addrs"], [NEW]
        print(r.stderr + "%s: the run exits %d, and readers get %s" % (case, r.returncode, got))
        if r.returncode == 0 and got != want:
            shown.append(case)
    return bool(shown), "undone in silence: " + ", ".join(shown) if shown else "all were kept"


hx.main(scenario)
