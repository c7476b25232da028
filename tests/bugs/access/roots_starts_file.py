"""Root runs a relay whose folder belongs to another user. The file of starts that it makes must be that user's (P144).

--control: the folder is root's.
"""

import os

from rig.network import stopped_network
from rig.verdict import CONTROL, run, until


def test():
    net = stopped_network(offices=2)
    user, files = 0 if CONTROL else 65534, [relay.dir / "starts" for relay in net.relays]
    for file in files:
        file.unlink(missing_ok=True)
        os.chown(file.parent, user, user)
    net.start()
    until(lambda: all(file.exists() and file.stat().st_size for file in files), 60, "no start was saved")
    if any(file.stat().st_uid != user for file in files):
        return "the relay's own user cannot open `starts`"


run(test)
