"""Two operators have 20 relays each (2 spies, 1 jammer), and 11 of one's crash. 29 of 40 run, and a safe plan needs
only 5 outside the largest operator. Mail must go on (P32).

--full: the default policy, 80 relays each, and 42 of 160 crash. --control: 8 crash (or 30).
"""

import signal
import sys
import time

from rig.deployment import Deployment
from rig.verdict import CONTROL, need, run, say, within


def test():
    net, is_full = Deployment(), "--full" in sys.argv
    net.found(("north", "south"), *((80, None) if is_full else (20, (2, 1))))
    net.enrol("HQ")
    net.enrol("Goma")
    net.name_anchor("HQ")
    net.run("HQ", "Goma")
    net.on_duty("HQ")
    net.send("HQ", "Goma", b"one")
    need(within(lambda: net.recv("Goma") == b"one", 60, 0.5), "no mail at first")
    lost = ((42, 30) if is_full else (11, 8))[CONTROL]
    for relay in net.relays["south"][:lost]:
        net.stop(relay, signal.SIGKILL)
    time.sleep(40)
    net.send("HQ", "Goma", b"two")
    if not within(lambda: net.recv("Goma") == b"two", 60, 0.5):
        status = net.status("HQ")
        say(status)
        facts = {key: status.get(key) for key in ("links_up", "rules_confirmed", "safe_plan")}
        return f"with {lost} of {len(net.all_relays())} relays lost, mail waits: {facts}"


run(test)
