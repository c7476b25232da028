"""A command says "Published" only of its own change.

Three of four operators are stopped. An enrolment is made through one office, and repeated through another that has
heard of it by a link. All that this one lacks is a vacancy, which it refuses.

--control: no relay is stopped, and the change must be published.
"""

from rig.deployment import Deployment
from rig.verdict import CONTROL, need, run, until


def test():
    net = Deployment()
    net.found(("north", "south", "east", "west"))
    for folder in "HQ", "Bunia":
        net.enrol(folder)
    net.run("HQ", "Bunia")
    until(lambda: net.status("Bunia").get("roster_published"), 60, "Bunia's roster is not published")
    if not CONTROL:
        for relay in set(net.all_relays()) - set(net.relays["north"][:5]):
            net.stop(relay)
        until(lambda: not any(net.status(it)["rules_confirmed"] for it in ("HQ", "Bunia")), 120, "a quorum lasts", 1)
        net.cli("operator", "vacate", "--dir", "north", 5, "--out", "north.roster")
        net.cli("roster", "update", "--dir", "delegate", "north.roster")
    enrol = "delegate", "enrol", "--dir", "delegate", "Goma", "--key", net.key("init", "office", "--dir", "Goma")
    net.cli(*enrol, "--office", "HQ", show=True)
    until(lambda: net.office_in("Bunia", "Goma"), 60, "Bunia did not hear", 0.3)
    is_published = "Published through" in net.cli(*enrol, "--office", "Bunia", show=True).out
    if CONTROL:
        need(is_published, "it is not published")
    elif is_published:
        return '"Published", with 5 of 24 relays running'


run(test)
