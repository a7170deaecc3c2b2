"""Publishers on libp2p, through the Go program in bridge/. It is built with the module files of the checkout in SRC."""

import atexit
from rig import *

_tmp = tempfile.mkdtemp(prefix="bridge-")
_running = []


def _end():
    for p in _running:
        p.kill()
        p.wait()
    shutil.rmtree(_tmp, ignore_errors=True)


atexit.register(_end)


def _program():
    if not os.path.exists(_tmp + "/bridge"):
        for f in (os.environ["SRC"] + "/go.mod", os.environ["SRC"] + "/go.sum", os.path.dirname(os.path.abspath(__file__)) + "/bridge/main.go"):
            shutil.copy(f, _tmp)
        subprocess.run(["go", "build", "-o", "bridge", "."], cwd=_tmp, check=True)
    return _tmp + "/bridge"


def seeded_chain():
    seed = os.urandom(16).hex()
    ch = Chain(Key(seed))
    ch.key.seed = seed
    return ch


LISTEN = {"tcp": "/ip4/127.0.0.1/tcp/%d", "quic": "/ip4/127.0.0.1/udp/%d/quic-v1", "ws": "/ip4/127.0.0.1/tcp/%d/ws"}


class Bridge:
    """Stands for a Server in Cluster.announce and Cluster.publish."""

    def __init__(self, cluster, chain, transport="tcp"):
        self.chain, self.server = chain, cluster.serve(chain)
        self.listen = LISTEN[transport] % cluster.take_port()
        self.start()

    def start(self):
        self.p = subprocess.Popen(
            [_program(), "-seed", self.chain.key.seed, "-listen", self.listen, "-backend", "http://127.0.0.1:%d" % self.server.port],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
            bufsize=1,
        )
        _running.append(self.p)
        self.raw = bytes.fromhex(self.p.stdout.readline())
        if not self.raw:
            raise SetupFailed("the bridge ended")

    def stop(self):
        self.p.kill()
        self.p.wait()

    def multiaddr(self):
        return self.raw + b"\xa5\x03" + lp(self.chain.key.raw_id)

    def gossip(self, head=""):
        """Returns how many peers are in the topic."""
        print(head, file=self.p.stdin)
        return int(self.p.stdout.readline())
