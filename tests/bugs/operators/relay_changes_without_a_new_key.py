"""In a running network of 0.7, an operator of today moves a relay to another port, and changes its rate. With no other
step than the relay's restart, an office of 0.7 hears of that, and links to it there.
"""

from rig.mixed import Mixed
from rig.program import PROGRAM, release
from rig.verdict import run, until, within


def test():
    net = Mixed(release("0.7"), states_voters=False)
    net.found()
    for name in "HQ", "Goma":
        net.enrol(name)
    net.run("HQ", "Goma")
    relay, address, second = net.relays["north"][0], net.address(), net.address()
    key = net.key("key", "show", "--dir", relay)

    def links():
        return net.status("Goma").get("links_up")

    def listed():
        return next(it for it in net.json("roster", "show", "Goma", "--all")["relays"] if it["key"] == key)

    until(lambda: links() == 18, 60, "the office has not linked to all relays")
    details = "--mbit-s", "500", "--address", address, "--second-address", second
    done = net.cli(
        "operator", "change", "--dir", "north", "north-0", "--relay-dir", relay, *details, program=PROGRAM, show=True
    )
    if "Restart it" not in done.err:
        return "the command does not say to restart the relay"
    if not within(lambda: (listed()["address"], listed()["mbit_s"]) == (address, 500), 90, 0.5):
        return f"an office of 0.7 has {listed()}"
    net.stop(relay)
    until(lambda: links() == 17, 60, "the office has not lost its link")
    net.start(relay)
    if not within(lambda: links() == 18, 120, 0.2) or not net.arrives("Goma", "HQ", 60):
        return f"the office has {links()} links"


run(test)
