"""`first-voters` is run before the delegate has any operator's relays. Two halves of the operators then start their
relays, and have not met. A statement that names nobody would give each half a quorum, so it must be refused. Taken
later, the step must begin the network.
"""

from rig.deployment import Deployment
from rig.verdict import run, within

HALVES = {"HQ": ("north", "south", "east"), "Goma": ("west", "coast", "hills")}


def test():
    net = Deployment()
    operators = sum(HALVES.values(), ())
    keys = {folder: net.key("key", "new", "--dir", folder) for folder in ("root", "delegate", *operators)}
    net.cli("network", "create", "net.roster", "--name", "T", "--root", keys["root"], "--delegate", keys["delegate"])
    for name in operators:
        net.cli("network", "add-operator", "net.roster", name, "--key", keys[name], "--slots", 3)
    net.cli("network", "set-policy", "net.roster", "--spies", 2, "--jammers", 1)
    net.cli("network", "sign", "net.roster", "--dir", "root", "--yes")
    net.cli("roster", "update", "--dir", "delegate", "net.roster")
    net.has_begun = True
    for office in HALVES:
        net.enrol(office)
    step = "delegate", "first-voters", "--dir", "delegate", "--from", "delegate"
    early = net.cli(*step, must=False, show=True)

    for office, half in HALVES.items():
        for name in half:
            net.cli("roster", "update", "--dir", name, "delegate")
            net.relays[name] = [f"{name}-r{number}" for number in range(3)]
            for relay in net.relays[name]:
                net.cli("operator", "add", "--dir", name, "--relay-dir", relay, "--address", net.address())
                net.start(relay)
            net.cli("roster", "update", "--dir", office, name)
        net.start(office)

    def are_confirmed():
        return all(net.status(office).get("rules_confirmed") for office in HALVES)

    if early.returncode == 0:
        return "each half has a quorum" if within(are_confirmed, 60, 0.5) else "nobody is stated to vote"
    if "no relay" not in early.err:
        return f"the refusal does not say why: {early.err}"
    for name in operators:
        net.cli("roster", "update", "--dir", "delegate", name)
    net.cli(*step)
    for office in HALVES:
        net.cli("roster", "update", "--dir", office, "delegate", must=False)
    if not within(are_confirmed, 90, 0.5):
        return "the later step has not begun the network"


run(test)
