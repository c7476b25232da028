"""docs/operations.md: the alert MailWaits fires when "a recipient has taken nothing for a day".

A file waits 20 s for its recipient, which then takes part of it and goes off. A restart of the sender must not add
those 20 s to `oldest_waiting_seconds`. Control: it is not restarted.
"""

import time

from rig.files import File, await_part, slow_down
from rig.network import Network
from rig.verdict import CONTROL, need, run


def test():
    sender, recipient = Network(2, 48).offices
    recipient.greet(sender)
    slow_down(sender)
    recipient.stop()
    file = File(sender, recipient, 30)
    time.sleep(20)
    returned = time.monotonic()
    recipient.start()
    await_part(sender, file.id)
    recipient.stop()
    if not CONTROL:
        sender.restart()
        sender.ready()
    stall, most = sender.metric("oldest_waiting_seconds"), time.monotonic() - returned
    need(sender.state(file.id) != "delivered", "the whole file has arrived")
    if stall > most + 10:
        return f"the recipient took mail within {most:.0f} s, and the stall reads {stall:.0f} s"


run(test)
