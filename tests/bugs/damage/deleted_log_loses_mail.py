"""An office of one machine is killed just after it has accepted a message, and somebody deletes `store.db-wal`. It must
start, or be repaired, with that message and its key. --control: the log stays.
"""

from rig.keeping import starts
from rig.network import Network
from rig.verdict import CONTROL, run


def test():
    net = Network(offices=2)
    net.ready()
    (sender, recipient), sent = net.offices, []
    recipient.stop()
    for body in b"started", b"repaired":
        sender.restart()
        sent.append((sender.insist(recipient, body), body))
        sender.kill()
        if not CONTROL:
            (sender.data / "store.db-wal").unlink()
        if body == b"repaired" and (repair := sender.cli("repair")).returncode != 0:
            return f"`repair` would give up mail: {repair.err}"
        if not starts(sender):
            return f"it does not start: {sender.last_words()}"
        if sender.insist(recipient, body) != sent[-1][0]:
            return "a repeat gets a second id"
    recipient.start()
    if (got := recipient.take(2, 120)) != sent:
        return f"the recipient read {got}"


run(test)
