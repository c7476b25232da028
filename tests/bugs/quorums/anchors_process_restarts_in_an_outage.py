# Expected to fail: mail waits since the anchor's process restarted
"""Half of the operators are out, and the anchor's process restarts within seconds.

The other relays restart too, so that nothing confirms them from before the outage.

--control: the anchor keeps running.
"""

from rig.deployment import Deployment
from rig.verdict import CONTROL, run, until, within


def test():
    net = Deployment()
    net.found(("north", "south", "east", "west", "coast", "hills"), each=3)
    for office in ("HQ", "Goma"):
        net.enrol(office)
    net.run("HQ")
    net.name_anchor("HQ", "--office", "HQ")
    net.on_duty("HQ")
    for relay in net.all_relays():
        net.stop(relay)
    if not CONTROL:
        net.stop("HQ")
        net.start("HQ")
    for folder in (*net.all_relays()[:9], "Goma"):
        net.start(folder)
    until(lambda: all(net.status(it).get("links_up") == 9 for it in ("HQ", "Goma")), 60, "too few links", 0.2)
    id = net.send("Goma", "HQ", b"note")
    if not within(lambda: net.recv("HQ"), 20, 0.5):
        return f"mail waits since the anchor's process restarted, as {net.message('Goma', id)['reason']}"


run(test)
