"""12 operators of 5 relays, as `up` makes them, at the default policy. Nine operators each lose 2 relays, so none has
lost half, and the 42 that are left allow a safe plan. All mail stops, and `doctor` finds nothing at any relay. Control:
eight operators lose 2 each.
"""

import signal
import time

from rig.deployment import Deployment
from rig.verdict import CONTROL, run, say, within


def test():
    net, operators = Deployment(), [f"op{number}" for number in range(12)]
    net.found(operators, 5, None)
    for folder in ("HQ", "Goma"):
        net.enrol(folder)
    net.name_anchor("HQ")
    net.run("HQ", "Goma")
    net.on_duty("HQ")
    time.sleep(5)
    for operator in operators[: 8 if CONTROL else 9]:
        for relay in net.relays[operator][:2]:
            net.stop(relay, signal.SIGKILL)
    time.sleep(40)
    net.send("HQ", "Goma", b"report")
    if not within(lambda: net.recv("Goma"), 60, 0.5):
        say(net.cli("doctor", "--dir", "HQ", must=False).out)
        codes = {net.cli("doctor", "--dir", net.relays[it][4], must=False).returncode for it in operators}
        say(net.cli("doctor", "--dir", net.relays["op0"][4], must=False).out)
        return f"no mail moves with 42 of 60 relays up, and `doctor` at a relay of each operator exits {codes}"


run(test)
