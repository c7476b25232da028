"""An office's key is locked under a file on a stick, which is taken out once it has started. `member add` makes the
running office restart before it finds that the key cannot be read, so the command fails and the office is down.

--replace: `member replace 3` at member 2, which waits after a restart, ends member 1 in the same way. --control:
the stick stays in.
"""

import sys
import time

from rig.network import Network
from rig.program import cli, must
from rig.verdict import CONTROL, run, within


def test():
    is_group = "--replace" in sys.argv
    net = Network(offices=1, members=3 if is_group else 1)
    office, *others = net.offices[0].members
    office.stop()
    must("key", "lock", "--dir", office.dir, "--key-file", net.home / "secret")
    process = office.start()
    if not CONTROL:
        (net.home / "secret").unlink()
    if is_group:
        time.sleep(2)
        others[1].kill()
        others[0].kill()
        others[0].lose_memory()
        others[0].launch()
        time.sleep(3)
        result = cli("member", "replace", 3, "--dir", others[0].dir, "--out", net.home / "new")
    else:
        result = cli(
            "member",
            "add",
            "--dir",
            office.dir,
            "--own-address",
            "127.0.0.1:7701",
            "--address",
            "127.0.0.1:7702",
            "--out",
            net.home / "new",
        )
    print("exit", result.returncode, result.err)
    if within(lambda: process.poll() is not None, 5):
        return f"a sound process has exited, and the office is down: {office.last_words()}"


run(test)
