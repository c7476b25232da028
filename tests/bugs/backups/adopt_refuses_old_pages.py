"""docs/encryption.md: the recovery key opens an office's `data`. Some pages of the former office's `store.db` have gone
back. Its successor must be able to read the mail that waits there, if need be after `repair --lose-mail`.

--control: the database is the latest.
"""

import re
import shutil

from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, run, until


def test():
    net = Network(2, 48)
    office, other = net.offices
    other.greet(office)

    def exchange(numbers):
        ids, got = [office.insist(other, b"note %d" % n) for n in numbers], []
        until(lambda: got.extend(other.drain()) or len(got) >= len(ids), 120, "mail does not arrive")
        for id in ids:
            office.await_state(id, "collected")

    waiting = other.insist(office, b"waiting")
    other.await_state(waiting, "delivered")
    exchange(range(400))
    office.stop()
    old = (office.data / "store.db").read_bytes()
    office.start()
    exchange(range(400, 700))
    for _ in range(3):
        office.restart()
    net.down()
    if not CONTROL:
        (office.data / "store.db").write_bytes(old)

    successor, recovery, delegate = office.at(net.home / "successor"), net.home / "recovery", net.keys / "delegate"
    recovery.write_text(must("key", "recovery", "--dir", office.dir))
    key = re.search(r"[0-9a-f]{64}-[0-9a-f]{8}", must("init", "office", "--dir", successor.dir))[0]
    must("delegate", "succeed", "--dir", delegate, office.name, "--key", key)
    must("roster", "update", "--dir", successor.dir, delegate)
    shutil.rmtree(successor.data)
    office.data.rename(successor.data)
    if successor.cli("key adopt", "--recovery-key", recovery, show=True).returncode:
        successor.cli("repair", "--lose-mail", show=True)
        if (adopted := successor.cli("key adopt", "--recovery-key", recovery)).returncode:
            return f"no command takes the data over: {adopted.err}"
    successor.configure(f'api = "{successor.address}"')
    successor.token = (successor.dir / "token").read_text().strip()
    successor.start()
    if (answer := successor.call("GET", f"/v1/inbox/{waiting}")) != (200, b"waiting"):
        return f"the waiting message gives {answer}"


run(test)
