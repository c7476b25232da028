"""The recipient runs the reader of docs/api.md, which collects pieces as they come (docs/store.md: it "still gets them
all"). A large file is under way, and its `send --key` is repeated, which is said to be safe. The file must arrive
(P19, P73, P76).

--control: the `send` is not repeated.
"""

import os
import threading

from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, say, until, within


def test():
    net = Network(offices=2, relays=48)
    (a, b), path, got = net.offices, net.home / "file", []
    a.restart("uplink_kbit_s = 20000")
    b.greet(a)
    path.write_bytes(os.urandom(48 * MIB))

    def read():
        while True:
            got.extend(b.read_as_documented())

    threading.Thread(target=read, daemon=True).start()
    send = ["send", "--to", b.name, "--key", "k", path]
    first = a.cli(*send, show=True)
    need(first.returncode == 0, "not accepted")
    until(lambda: got and a.state(got[0][0]) == "collected", 90, "no piece arrives")
    again = None if CONTROL else a.cli(*send, show=True)
    a.restart("uplink_kbit_s = 1000000")
    within(lambda: a.state(first.out) in ("collected", "failed"), 200, 0.5)
    say(a.fate(first.out), len(got))
    if b"".join(body for _, body in got) != path.read_bytes():
        need(again, "the control has failed")
        return f"after the repeat ({again.err}), the file ends {a.fate(first.out)} with {len(got)} of 12 pieces"


run(test)
