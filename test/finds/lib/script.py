"""What every script needs: its settings, waiting, HTTP requests, and its verdict.

BIN is the folder of the built programs, PORT the first of 200 ports, and CONTROL=1 leaves the trigger out.
"""

import concurrent.futures
import http.client
import json
import os
import signal
import subprocess
import sys
import threading
import time
import traceback
import urllib.error
import urllib.request
from collections.abc import Callable
from typing import Any

HUSHDEX = os.path.join(os.environ.get("BIN", "."), "hushdex")
PORT = int(os.environ.get("PORT", "20000"))
CONTROL = os.environ.get("CONTROL") == "1"

_began = time.time()
_open = urllib.request.build_opener(urllib.request.ProxyHandler({})).open


class SetupFailed(Exception):
    """The set-up failed, so the run shows nothing."""


def say(*words: object) -> None:
    print("[%6.1f]" % (time.time() - _began), *words, flush=True)


def until(test: Callable[[], Any], seconds: float, pause: float = 0.05) -> Any:
    """Returns the first true result of test, or its last one when the time is up."""
    end = time.time() + seconds
    while True:
        got = test()
        if got or time.time() > end:
            return got
        time.sleep(pause)


def wait(what: str, test: Callable[[], Any], seconds: float = 60, pause: float = 0.1, needed: bool = True) -> Any:
    """Like until, but the set-up fails when the time is up, unless the result is not needed."""
    got = until(test, seconds, pause)
    if needed and not got:
        raise SetupFailed("timed out waiting for " + what)
    return got


def request(url: str, data: bytes | None = None, method: str | None = None, headers: dict[str, str] = {}, timeout: float = 10) -> tuple[int, bytes]:
    """Returns the status and the body, or 0 and the error."""
    try:
        with _open(urllib.request.Request(url, data, headers, method=method), timeout=timeout) as r:
            return r.status, r.read()
    except urllib.error.HTTPError as e:
        return e.code, e.read()
    except (OSError, http.client.HTTPException) as e:
        return 0, str(e).encode()


def fetch(url: str, data: bytes | None = None, method: str | None = None, headers: dict[str, str] = {}, timeout: float = 5) -> tuple[int, str]:
    """Like request, with the body as text."""
    status, body = request(url, data, method, headers, timeout)
    return status, body.decode(errors="replace")


def naming_if_needed(find: Callable[[list[str]], subprocess.CompletedProcess], urls: list[str]) -> subprocess.CompletedProcess:
    """Runs `hushdex find`, which takes more flags. If half of a whole cluster's URLs are down, it runs it again with the name that another gives.

    Otherwise the reader's own refusal would hide what the rest of the cluster answers. A run that gave any answer stands,
    and so does one whose URLs name two indexes."""
    result = find([])
    if not urls or "too few of the URLs" not in result.stdout + result.stderr or '"records"' in result.stdout:
        return result
    with concurrent.futures.ThreadPoolExecutor(len(urls)) as pool:
        layouts = [json.loads(body) for status, body in pool.map(lambda url: fetch(url + "/hushdex/v1/layout", timeout=1), urls) if status == 200]
    names = {layout.get("index") or layout["cluster"] for layout in layouts}
    say("too few of the URLs gave a layout, and they named", *names)
    return find(["--expect", *names]) if len(names) == 1 else result


def in_private_namespaces() -> bool:
    return os.environ.get("IN_PRIVATE_NAMESPACES") == "1"


def private_namespaces() -> None:
    """Runs the script again with a network and mounts of its own, so that it may cut links and mount disks. Needs root."""
    if not in_private_namespaces():
        if subprocess.run(["unshare", "-nm", "true"]).returncode:
            print("SET-UP FAILED: no namespaces")
            sys.exit(2)
        os.execvpe("unshare", ["unshare", "-nm", sys.executable, "-B", *sys.argv], os.environ | {"IN_PRIVATE_NAMESPACES": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def conclude(test: Callable[[], tuple[object, str]], close: Callable[[], None]) -> int:
    """Runs test, which returns whether the bug shows and a line that says what was seen. Returns the exit status: 1 if it shows, and 2 for no verdict."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        shows, seen = test()
        code, verdict = (1, "BUG: " + seen) if shows else (0, "OK: " + seen)
    except Exception as e:
        traceback.print_exc()
        code, verdict = 2, "SET-UP FAILED: %s" % e
    finally:
        threading.excepthook = lambda _: None  # A thread that is still asking will now lose its servers.
        close()
    print(("(control) " if CONTROL else "") + " ".join(verdict.split()), flush=True)
    return code
