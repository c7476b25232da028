"""One sector of one received message cannot be read. It is never fetched again, and the whole inbox cannot "
"be listed."""

import os
import time

from rig.disks import bad_sector, flip
from rig.network import Network
from rig.program import cli
from rig.verdict import CONTROL, run, until


def test():
    net = Network()
    a, b, c = net.offices
    env, flag = bad_sector(b, 0)
    b.stop()
    b.start(**env)
    a.ready()
    b.ready()
    c.ready()
    ids = []
    for sender in [a, c, c]:
        ids.append(sender.send(b, os.urandom(2000)))
        until(lambda: sender.state(ids[-1]) == "delivered", 30, "not delivered")
    if CONTROL:
        flip(b, 2010)
    else:
        flag.touch()  # The control has wrong bytes in that sector, and no read error.
    got, end = [], time.monotonic() + 40
    while len(got) < len(ids) and time.monotonic() < end:
        got += b.read_as_documented()
        time.sleep(0.5)
    answers = {path: b.call("GET", path)[0] for path in ["/v1/inbox", "/v1/inbox/bodies", f"/v1/inbox/{ids[0]}"]}
    recv = cli("recv", "--dir", b.dir, "--out", f"{b.dir}.out")
    print(
        "read",
        len(got),
        answers,
        "claim",
        b.call("POST", "/v1/inbox/claim")[0],
        "; recv exits",
        recv.returncode,
        recv.stderr[-150:],
        "; its sender says",
        a.fate(ids[0]),
    )
    print("doctor exits", cli("doctor", "--dir", b.dir).returncode)
    if len(got) < len(ids):
        return (
            f"the reader has {len(got)} of {len(ids)} after 40 s, though two are sound and the third's sender has "
            "a copy"
        )


run(test)
