"""A commit whose count cannot be written is confirmed all the same, and then looks uncounted. The office is killed, and
one message of that commit goes bad. The start must keep the commit, so that the other one arrives.

--control: the count is written.
"""

from signal import SIGCONT, SIGSTOP

from rig.disks import faulty, flip, written_by
from rig.network import Network
from rig.verdict import CONTROL, need, run, within


def test():
    net = Network(2, 48)
    sender, recipient = net.offices
    recipient.greet(sender)
    # With no link it keys nothing, so the commit that accepts is its last.
    net.signal_relays(SIGSTOP)
    sender.stop()
    flag = sender.dir.with_suffix(".fail")
    sender.start(**faulty(sender.dir, only=f"write {sender.data}/commits", **{"while": flag}))
    for nth in range(2):
        sender.insist(recipient, b"The first commits of a start are counted at once: %d" % nth)
    CONTROL or flag.touch()
    parts = [({}, b"damaged" * 5000), ({}, b"sound")]
    (damaged, sound), first, _ = written_by(sender, lambda: sender.batch(recipient, parts))
    need(CONTROL or sender.said("cannot write or sync the count"), "no count has failed")
    sender.kill()
    flip(sender, first)
    sender.start()
    net.signal_relays(SIGCONT)
    if not sender.state(sound):
        return "a confirmed commit has been undone"
    if sound not in dict(recipient.take(3, 60)):
        return f"the sound message does not arrive: it is {sender.fate(sound)}"
    if not within(lambda: sender.fate(damaged) == ("failed", "corrupt"), 60):
        return f"the damaged message is {sender.fate(damaged)}"


run(test)
