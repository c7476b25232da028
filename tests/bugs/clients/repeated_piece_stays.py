"""A piece that comes again after its file is whole stays in the inbox for good, as a file that is "Not whole yet"."""

import hashlib
import os

from rig.network import Network
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network()
    net.ready()
    sender, office, _ = net.offices
    body, out = os.urandom((8 << 20) + 5), net.home / "out"
    for index in (0, 1, 1, 2) if CONTROL else (0, 1, 2, 2):
        whole = f"size={len(body)}; sha256={hashlib.sha256(body).hexdigest()}"
        kind = f"application/vnd.splitmesh.piece; file={'1' * 32}; index={index}; {whole}"
        sender.send(office, body[index << 22 : (index + 1) << 22], "&filename=f", headers={"Content-Type": kind})
    until(lambda: len(office.inbox()) == 4, 30, "no delivery")
    runs = [office.cli("recv", "--out", out) for _ in range(2)]
    need((out / "f").read_bytes() == body, "not saved")
    if office.inbox():
        return f"the file is saved, but each recv now says {runs[1].stderr!r}"


run(test)
