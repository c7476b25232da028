"""docs/api.md: word from the roster that the store has gone back suspends every scoped token.

An office is restored on another machine, where a token is revoked. Then the first machine returns, untouched. The
relays have forgotten every start, so only the roster's epoch shows it. --control: the relays remember.
"""

import shutil

from rig.mail import deliver
from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, run


def test():
    net = Network(2, 48)
    first, field = net.offices
    thief = first.scoped("laptop", "--can", "read")
    first.greet(field)
    must("backup", "--dir", first.dir, "--out", backup := net.home / "backup")
    first.stop()
    second = first.at(net.home / "second")
    shutil.copytree(first.dir, second.dir, ignore=shutil.ignore_patterns("data", "revocations"))
    must("restore", "--dir", second.dir, backup)
    second.start()
    must("token", "revoke", "--dir", second.dir, "laptop")
    second.greet(field)
    second.stop()
    for relay in [] if CONTROL else net.relays:
        relay.kill()
        (relay.dir / "starts").unlink(missing_ok=True)
    net.start()
    path = "/v1/inbox/" + deliver(field, first, b"sent after the revocation")
    for _ in range(2):
        if (status := thief.call("GET", path)[0]) != 401:
            return f"the revoked token gets {status}"
        first.restart()


run(test)
