"""Ed25519 keys for the scripts' publishers, and the encodings that they need. For tests only: this is not constant-time."""

import hashlib
import os

_P = 2**255 - 19
_L = 2**252 + 27742317777372353535851937790883648493
_D = -121665 * pow(121666, -1, _P) % _P


def _add(a, b):
    A, B = (a[1] - a[0]) * (b[1] - b[0]) % _P, (a[1] + a[0]) * (b[1] + b[0]) % _P
    C, D = 2 * a[3] * b[3] * _D % _P, 2 * a[2] * b[2] % _P
    E, F, G, H = B - A, D - C, D + C, B + A
    return E * F % _P, G * H % _P, F * G % _P, E * H % _P


_GX = 15112221349535400772501151409588531511454012693041857206046113283949847762202
_GY = 4 * pow(5, -1, _P) % _P
_TABLE, _base = [], (_GX, _GY, 1, _GX * _GY % _P)
for _ in range(32):
    row = [(0, 1, 1, 0)]
    for _ in range(256):
        row.append(_add(row[-1], _base))
    _TABLE.append(row)
    _base = row[256]


def _times_base(n):
    r = (0, 1, 1, 0)
    for row, byte in zip(_TABLE, n.to_bytes(32, "little")):
        r = _add(r, row[byte])
    z = pow(r[2], -1, _P)
    return (r[1] * z % _P | (r[0] * z % _P & 1) << 255).to_bytes(32, "little")


def _wide(b):
    return int.from_bytes(hashlib.sha512(b).digest(), "little") % _L


def varint(n):
    out = b""
    while n >= 128:
        out, n = out + bytes([n & 127 | 128]), n >> 7
    return out + bytes([n])


def lp(b):
    return varint(len(b)) + b


def b58(b):
    n, s = int.from_bytes(b, "big"), ""
    while n:
        n, r = divmod(n, 58)
        s = "123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz"[r] + s
    return "1" * (len(b) - len(b.lstrip(b"\0"))) + s


def mh(b):
    return b"\x12\x20" + hashlib.sha256(b).digest()


class Key:
    """A libp2p identity, which is random unless it has a name. Only a random one has a usable `private`."""

    def __init__(self, name=None):
        seed = name.encode() if name else os.urandom(32)
        h = hashlib.sha512(seed).digest()
        self.a = int.from_bytes(h[:32], "little") & (2**254 - 8) | 2**254
        self.prefix, self.pub = h[32:], _times_base(self.a)
        self.proto = b"\x08\x01\x12\x20" + self.pub
        self.private = b"\x08\x01\x12" + lp(seed + self.pub)
        self.raw_id = b"\x00\x24" + self.proto
        self.id = b58(self.raw_id)

    def sign(self, m):
        r = _wide(self.prefix + m)
        R = _times_base(r)
        return R + ((r + _wide(R + self.pub + m) * self.a) % _L).to_bytes(32, "little")

    def envelope(self, kind, payload):
        sig = self.sign(lp(b"indexer") + lp(kind) + lp(payload))
        return b"\x0a" + lp(self.proto) + b"\x12" + lp(kind) + b"\x1a" + lp(payload) + b"\x2a" + lp(sig)
