"""An office of one machine is killed just after it has accepted a message, and somebody empties one of its two logs.
A start or a repair must keep that message. --control: both stay.
"""

import itertools

from rig.keeping import LOGS, starts
from rig.network import Network
from rig.verdict import CONTROL, run


def test():
    net = Network(offices=2)
    net.ready()
    (sender, recipient), sent = net.offices, []
    recipient.stop()
    for way, log in itertools.product(["repaired", "started"], LOGS):
        sender.restart()
        sent.append((sender.insist(recipient, body := f"{way} without {log}".encode()), body))
        sender.kill()
        if not CONTROL:
            (sender.data / log).write_bytes(b"")
        if way == "repaired" and "--lose-mail" in (repair := sender.cli("repair")).err:
            return f"`repair` would give up mail: {repair.err}"
        if not starts(sender):
            return f"it does not start: {sender.last_words()}"
    recipient.start()
    if (got := recipient.take(len(sent), 120)) != sent:
        return f"the recipient read {got}"


run(test)
