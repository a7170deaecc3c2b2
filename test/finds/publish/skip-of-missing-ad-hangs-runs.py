#!/usr/bin/env python3
"""Shows that after `provider skip` of a missing advertisement, every later run waits until its timeout, and --replace never finishes (I22, I24).

A proxy answers 404 for one advertisement, and the operator skips it, which loses the unapplied one before it.
That one stays `unknown`, which publish takes for "not yet". No run names its context, and each --replace leaves a `replacing-...` context.
CONTROL=1 mends the proxy in place of the skip.
"""

from kit import *


def scenario():
    w = Workspace(patience=PATIENCE)
    index, inner, outer, hidden, down = start_index(w), PORT + 30, PORT + 31, [], []

    def forward(request):
        try:
            status, body = (502, b"") if down else http_call("http://127.0.0.1:%d%s" % (inner, request.path))
        except OSError:
            status, body = 502, b""
        request.reply(*((404, b"") if any(h in request.path for h in hidden) else (status, body)))

    serve_gets(outer, forward)

    def publish(seconds, *args):
        return run_publish(
            index, "chain", "--listen", "127.0.0.1:%d" % inner, "--url", "http://127.0.0.1:%d" % outer, "--timeout", "%ds" % seconds, *args, check=False
        )

    provider = provider_of(publish(30, "--context", "site", "--addr", ADDR, cid_of("site")))
    down.append(1)
    for name in "ab":
        require(publish(1, "--context", name, cid_of(name)).returncode == 2, "the run was not cut short")
    hidden.append(open(w.path("chain", "v1", provider, "head")).read().strip())
    down.clear()
    publish(12, "--context", "c", cid_of("c"))
    print(first_worker_json(index, "/sync/status/" + provider))
    if not CONTROL:
        r = index.admin("provider", "skip", provider, "--drop-earlier", check=False)
        require(r.returncode == 0, r.stderr)
        publish(8)
    hidden.clear()
    runs = [publish(12, "--context", name, "--replace", cid_of(name)) for name in ("b", "a", "site")] + [publish(12)]
    print("".join(r.stderr for r in runs), run_publish(index, "chain", "--list", check=False).stdout)
    return runs[-1].returncode != 0, "--replace of b, a and site, and a bare run, exit %s" % [r.returncode for r in runs]


main(scenario)
