# Takes minutes.
"""The relays are upgraded, and then an office, which links to half of them and is later switched off. Mail for it must
not wait as `other_version`, though its sender has restarted since they last spoke.

--control: the sender does not restart.
"""

import time

from rig.network import Network
from rig.program import release
from rig.verdict import CONTROL, run, within


def test():
    net = Network(2, 120, program=release("0.5"))
    sender, recipient = net.offices
    sender.stop()
    recipient.stop()
    recipient.configure("links = 60")
    recipient.start(release("0.5"))
    recipient.ready()
    net.upgrade_relays()
    time.sleep(30)  # It tries more relays than it will later keep.
    recipient.stop()
    net.start()
    recipient.greet(sender)
    recipient.stop()
    if not CONTROL:
        sender.restart()
        sender.ready()
    id = sender.send(recipient, b"later")
    if within(lambda: sender.fate(id) == ("waiting", "other_version"), 90, 0.5):
        return "mail for an upgraded office that is off waits as `other_version`"


run(test)
