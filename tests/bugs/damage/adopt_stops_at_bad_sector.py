"""One sector of one message in the former office's `bodies` cannot be read. `key adopt` must take over the rest.

--control: it has a flipped bit instead.
"""

import os
from pathlib import Path

from rig.disks import bad_sector, flip
from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, run


def test():
    a, b = Network(2, 48).offices
    ids = [a.send(b, os.urandom(20000)) for _ in range(5)]
    a.await_state(ids[-1], "delivered")
    a.stop()
    b.stop()
    Path("recovery").write_text(must("key", "recovery", "--dir", b.dir))
    env, flag = bad_sector(b, 8192)
    flip(b, 8200) if CONTROL else flag.touch()
    done = b.cli("key adopt", "--recovery-key", "recovery", **env)
    if done.returncode != 0:
        return f"it fails: {done.err}"
    b.start()
    answers = sorted(b.call("GET", f"/v1/inbox/{id}")[0] for id in ids)
    return answers != [200, 200, 200, 200, 500] and f"its mail gives {answers}"


run(test)
