"""The recipient runs the reader of docs/api.md. A large file is under way, and its `send --key` is repeated, which is
said to be safe. The file must arrive, once (P19, P73, P76).

--control: the `send` is not repeated.
"""

import os
import threading

from rig.files import await_part
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, say, within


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
    await_part(a, first.out)
    again = None if CONTROL else a.cli(*send, show=True)
    a.restart("uplink_kbit_s = 1000000")
    within(lambda: a.state(first.out) in ("collected", "failed"), 200, 0.5)
    say(a.fate(first.out), len(got))
    if got != [(first.out, path.read_bytes())] or again and (again.returncode, again.out) != (0, first.out):
        need(again, "the control has failed")
        return f"after the repeat ({again.err}), the file ends {a.fate(first.out)} with {len(got)} copies"


run(test)
