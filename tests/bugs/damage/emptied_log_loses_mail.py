# Expected to fail: would give up mail
"""An office of one machine is killed just after it has accepted a message, and somebody empties `store.db-wal`.
A repair must keep that message. --control: the log stays.
"""

from rig.network import Network
from rig.verdict import CONTROL, run


def test():
    net = Network(offices=2)
    net.ready()
    sender, recipient = net.offices
    recipient.stop()
    sender.restart()
    id = sender.insist(recipient, b"note")
    sender.kill()
    if not CONTROL:
        (sender.data / "store.db-wal").write_bytes(b"")
    if "--lose-mail" in (repair := sender.cli("repair")).err:
        return f"`repair` would give up mail: {repair.err}"
    net.start()
    if (got := recipient.take(1, 120)) != [(id, b"note")]:
        return f"the recipient read {got}"


run(test)
