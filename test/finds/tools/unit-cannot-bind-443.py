#!/usr/bin/env python3
# Shows that the manual's front (--listen HOST:443) cannot start under deploy/hushdex@.service, which gives it an unprivileged
# user and no capability. systemd is not run: setpriv gives the process the unit's User, NoNewPrivileges, CapabilityBoundingSet
# and AmbientCapabilities, as read from SRC. CONTROL=1 listens on 8443. Needs root, for a network namespace of its own.
from rig import *
import re

private_namespaces()


def test():
    unit = dict(re.findall(r"(?m)^(\w+)=(.*)$", open(os.path.join(os.environ["SRC"], "deploy", "hushdex@.service")).read()))
    caps = lambda name: "-all" + "".join(",+" + cap.lower()[4:] for cap in unit.get(name, "").split())
    c = Cluster().plan().start().await_healthy()
    home, port = c.path("front"), 8443 if CONTROL else 443
    shutil.copytree(c.credentials, os.path.join(home, "credentials"))
    shutil.copy(HUSHDEX, home)
    subprocess.run(["chown", "-R", "65534:65534", home], check=True)
    os.chmod(c.root, 0o711)
    front = subprocess.Popen(
        [
            "setpriv",
            "--reuid=65534",
            "--regid=65534",
            "--clear-groups",
            "--no-new-privs",
            "--bounding-set=" + caps("CapabilityBoundingSet"),
            "--inh-caps=" + caps("AmbientCapabilities"),
            "--ambient-caps=" + caps("AmbientCapabilities"),
            "./hushdex",
            "front",
            "--dir",
            "state",
            "--credentials",
            "credentials",
            "--name",
            "front-1",
            "--catalog",
            c.catalog(),
            "--cache-mib",
            "32",
            "--mesh",
            "127.0.0.1:%d" % c.take_port(),
            "--listen",
            "127.0.0.1:%d" % port,
            "--zone",
            "a",
        ],
        cwd=home,
        stderr=open(c.path("front.log"), "w"),
    )
    c.children.append(front)
    wait("the front", lambda: front.poll() is not None or fetch("http://127.0.0.1:%d/ready" % port)[0] == 200)
    if front.poll() is None:
        return False, "the front is ready on port %d" % port
    last = open(c.path("front.log")).read().strip().splitlines()[-1]
    if "bind" not in last:
        raise SetupFailed(last)
    return True, "the front exits with %d: %s" % (front.returncode, last)


main(test)
