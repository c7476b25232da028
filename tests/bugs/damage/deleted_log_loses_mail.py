"""An office of one machine is killed just after it has accepted a message, and somebody deletes one of its logs. It
must start, or be repaired, with that message and its key. --control: the log stays.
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
    for way, log in itertools.product(["started", "repaired"], LOGS):
        body = f"{way} without {log}".encode()
        sender.restart()
        sent.append((sender.insist(recipient, body), body))
        sender.kill()
        if not CONTROL:
            (sender.data / log).unlink()
        if way == "repaired" and (repair := sender.cli("repair")).returncode != 0:
            return f"`repair` would give up mail: {repair.err}"
        if not starts(sender):
            return f"it does not start: {sender.last_words()}"
        if sender.insist(recipient, body) != sent[-1][0]:
            return "a repeat gets a second id"
    recipient.start()
    if (got := recipient.take(len(sent), 120)) != sent:
        return f"the recipient read {got}"


run(test)
