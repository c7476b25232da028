"""The recipient runs the reader of docs/api.md now and then, as from cron. One round falls while a large file is under
way. `send --wait` must exit 0 once all is delivered (P77), and must not advise a second copy (P3).

--control: no round falls while it is under way.
"""

import os
import threading

from rig.files import await_part
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network(offices=2, relays=48)
    (a, b), path, got = net.offices, net.home / "file", []
    a.restart("uplink_kbit_s = 40000")
    b.greet(a)
    path.write_bytes(os.urandom(24 * MIB))

    def one_round():
        await_part(a, until(lambda: a.get("/v1/messages")["messages"][1:], 90, "nothing is accepted")[0]["id"])
        got.extend(b.read_as_documented())

    early = threading.Thread(target=None if CONTROL else one_round, daemon=True)
    early.start()
    done = a.cli("send", "--to", b.name, "--wait", path, timeout=200, show=True)
    early.join()
    got.extend(b.read_as_documented())
    need(b"".join(body for _, body in got) == path.read_bytes(), "the reader lacks the file")
    if done.returncode:
        return f"the reader has the whole file, but `send --wait` exits {done.returncode}: {done.err}"


run(test)
