"""An office is killed while it copies `store.db-wal` into its database, and somebody deletes that file or `redo`.
It must start, with its mail and their keys. --control: the log stays.
"""

import itertools

from rig.disks import faulty
from rig.keeping import LOGS, starts
from rig.network import Network
from rig.verdict import CONTROL, run, until


def test():
    net = Network(offices=2)
    net.ready()
    (sender, recipient), sent = net.offices, []
    recipient.stop()

    def dies_of_a_send():
        if id := sender.try_send(recipient, body := b"note %d" % len(sent)):
            sent.append((id, body))
        return sender.is_dead()

    for page, log in itertools.product(range(2, 9), LOGS):
        sender.stop()
        sender.launch(**faulty(sender.data, at=page, kind="kill", only=f"write {sender.data}/store.db\n"))
        until(dies_of_a_send, 60, "it makes no checkpoint", 0.01)
        if not CONTROL:
            (sender.data / log).unlink()
        if not starts(sender):
            return f"it does not start: {sender.last_words()}"
        if any(sender.insist(recipient, body) != id for id, body in sent):
            return "a repeat gets a second id"
        sent.append((sender.insist(recipient, body := b"note %d" % len(sent)), body))
    recipient.start()
    if (got := recipient.take(len(sent), 120)) != sent:
        return f"the recipient read {got}"


run(test)
