"""A running office reaches one operator of three, so no quorum confirms it. The vacating of another's relay is handed
to it, by `--office` and from a folder. It must refuse both, since that relay may only be cut off, and take it with the
flag. A replacement needs none. Control: all relays run, so it takes the vacancy at once.
"""

from rig.deployment import Deployment
from rig.verdict import CONTROL, need, run, until


def test():
    net = Deployment()
    net.found(("north", "south", "east"))
    net.enrol("HQ")
    for folder in ("HQ", *(net.all_relays() if CONTROL else net.relays["north"])):
        net.start(folder)
    until(lambda: net.status("HQ").get("links_up"), 60, "HQ has no link", 0.2)
    if CONTROL:
        net.ready("HQ")

    def has_vacancy():
        return len(net.json("roster", "show", "HQ")["relays"]) < len(net.all_relays())

    def is_refused(*command):
        done = net.cli(*command, must=False, show=True, timeout=200)
        return "--removed-are-stopped" in done.err and not has_vacancy()

    new = "--relay-dir", "new", "--address", net.address()
    if is_refused("operator", "replace", "--dir", "east", 0, *new, "--office", "HQ"):
        return "a replacement is refused"
    update = "roster", "update", "--dir", "HQ", "south"
    for command in (("operator", "vacate", "--dir", "south", 0, "--office", "HQ"), update):
        if is_refused(*command) == CONTROL:
            return "a confirmed office refuses a vacancy" if CONTROL else "an office with no quorum took a vacancy"
    net.cli(*update, "--removed-are-stopped", show=True, timeout=200)
    need(has_vacancy(), "the flag did not help")


run(test)
