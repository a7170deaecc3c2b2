#!/usr/bin/env python3
"""Commands exit with 0 although they have not done all that they were told to.

CASE=unlist (default)  `provider unlist` of a mistyped ID
CASE=remove            `catalog remove` of a mistyped address
CASE=spare             `credentials retire` beside a hung spare that lacks the new credentials
CASE=restores          three restores from one archive at once, of which only one folder can work
CASE=killed            `catalog open` after a reindex that lacks the takedown of a killed command, with the workers' folders lost too
"""

from rig import *


def unlist(c: Cluster) -> tuple[bool, str]:
    listed, typo = Publisher(c.start().await_healthy(), "listed"), Publisher(c, "typo")
    for verb in ("allow", "unlist", "unlist"):
        c.admin("provider", verb, listed.id)
    code = c.admin("provider", "unlist", typo.id, check=False).returncode
    return code == 0, "it exits with %d" % code


def remove(c: Cluster) -> tuple[bool, str]:
    member = c.start().await_healthy().status()["members"][2]["addr"]
    code = c.admin("catalog", "remove", "127.0.0.1:%d" % c.take_port(), check=False).returncode
    for _ in range(2):
        c.admin("catalog", "remove", member)
    return code == 0, "it exits with %d" % code


def spare(c: Cluster) -> tuple[bool, str]:
    c.start().await_healthy().start_spares(1)
    hung = c.nodes[-1]
    c.run("credentials", "rotate", "--credentials", c.credentials, check=False)
    for process in c.procs:
        if process is not hung:
            c.stop([process])
            c.start([process]).await_healthy()
    wait("the spare to report", lambda: len(c.status()["nodes"]) == 4)
    hung.child.send_signal(signal.SIGSTOP)
    time.sleep(20)
    code = c.admin("credentials", "retire", check=False).returncode
    hung.child.send_signal(signal.SIGCONT)
    if code:
        c.stop([hung])
        c.start([hung]).await_healthy().admin("credentials", "retire")
    return code == 0, "it exits with %d" % code


def restores(c: Cluster) -> tuple[bool, str]:
    archive = ["--archive", "file://" + c.path("archive")]
    for process in c.members + c.nodes:
        process.flags += archive
    Publisher(c.start().await_healthy(), "p").publish("a", hashes("a", 5))
    c.stop(c.procs)
    argv = [c.program, "catalog", "restore", *archive, "--credentials", c.credentials, "--dir"]
    codes = [running.wait() for running in [subprocess.Popen([*argv, m.dir + "-2"]) for m in c.members]]
    return codes.count(0) != 1, "they exit with %s" % codes


def killed(c: Cluster) -> tuple[bool, str]:
    p, content = Publisher(c.start().await_healthy(), "p"), hashes("a", 5)
    p.publish("a", content)
    c.admin("catalog", "backup", c.path("backup"))
    c.stop(c.nodes)  # so that the command waits
    command = c.spawn("content", "deny", *cids_of(content))
    wait("the takedown to be recorded", lambda: cids_of(content)[0] in c.admin("content", "list", quiet=True).stdout)
    command.kill()
    c.stop(c.procs)
    for worker in c.workers:
        worker.wipe()
    c.restore(c.path("backup"), "--reindex", "--nodes-stopped", "--keep", c.orders())
    if opened := c.open(15):
        return True, "a plain `catalog open` succeeds: %s" % c.count(content, p)
    c.admin("content", "deny", *cids_of(content), check=False)
    c.admin("catalog", "open", "--accept-rollback")
    return opened, "it opens only with --accept-rollback: %s" % c.count(content, p)


main(lambda: globals()[os.environ.get("CASE", "unlist")](Cluster().plan()))
