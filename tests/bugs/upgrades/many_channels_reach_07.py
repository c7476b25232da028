"""A batch on more channels than an offer lists goes to an office of 0.7, in trains that span channels. Each note must
arrive once, and in its channel's order.
"""

from rig.mixed import Mixed
from rig.program import release
from rig.upgrade import client
from rig.verdict import run, until

CHANNELS = 400


def test():
    net = Mixed(release("0.7"), states_voters=False)
    net.found()
    for name in "HQ", "Old":
        net.enrol(name)
    net.upgrade("HQ")
    net.run("HQ", "Old")
    sender, recipient = client("HQ"), client("Old")
    ids = sender.batch("Old", [({"Channel": f"c{n % CHANNELS}"}, b"note") for n in range(3 * CHANNELS)])
    until(lambda: len(recipient.inbox()) >= len(ids), 120, "the notes did not arrive", 0.5)
    read = {}
    for entry in recipient.inbox():
        read.setdefault(entry["channel"], []).append(entry["id"])
    if read != {f"c{n}": ids[n::CHANNELS] for n in range(CHANNELS)}:
        return "notes are missing, repeated or out of order"


run(test)
