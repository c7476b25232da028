"""The anchor reaches five operators of eight, and four of those stop. Goma's mail now hangs on the fifth.

--control: the anchor reaches all.
"""

import signal

from rig.deployment import Deployment
from rig.island import island
from rig.verdict import CONTROL, run, until, within


def test():
    net, there, operators = Deployment(), island(), [f"op{number}" for number in range(8)]
    net.found(operators, 3, host=lambda name: "10.9.0.1" if CONTROL or name in operators[:5] else "127.0.0.1")
    net.prefix = {"HQ": there}
    for folder in ("HQ", "Goma"):
        net.enrol(folder)
    net.name_anchor("#0")
    net.run("HQ", "Goma")
    net.on_duty("HQ")

    def margin():
        return net.status("Goma")["margin"]

    for relay in net.all_relays()[:12]:
        net.stop(relay, signal.SIGKILL)
    until(lambda: margin()["operators_without_anchor"] is None, 60, "Goma has not noticed the outage", 0.2)
    said = within(lambda: margin()["operators"], 90, 0.2)
    for relay in net.relays["op4"]:
        net.stop(relay, signal.SIGKILL)
    if said and within(lambda: margin()["operators"] is None, 100, 0.5):
        return f"the margin was {said}, and mail stopped with the loss of one operator"


run(test)
