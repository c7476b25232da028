"""The removal of operators is handed to nodes that no quorum confirms, and which may thus be on the smaller side of a
split: a stopped office, a stopped relay, and a running office with no link, also by its API. Each must refuse it, and
take it with the flag. A signer, and an office that knows none of today's relays, need no flag, until the signer is
given the removal of two at once. Control: the charter adds slots and removes nobody.
"""

from pathlib import Path

from rig.deployment import Deployment, api
from rig.verdict import CONTROL, need, run, until


def test():
    net = Deployment()
    net.found(("north", "south", "east"), 3)
    net.enrol("Away")
    for operator in ("north", "south"):
        for slot in range(3):
            new = "--relay-dir", f"{operator}-new{slot}", "--address", net.address()
            net.cli("operator", "replace", "--dir", operator, slot, *new)
        net.cli("roster", "update", "--dir", "delegate", operator)
    for folder in ("HQ", "Goma"):
        net.enrol(folder)
    for folder in ("north", "north-new0"):
        net.cli("roster", "update", "--dir", folder, "delegate")
    net.start("Goma")
    until(lambda: net.status("Goma"), 60, "Goma did not start", 0.2)
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    draft = ["change-operator", "--slots", 4] if CONTROL else ["remove-operator"]
    net.cli("network", *draft, "change.roster", "east")
    net.cli("network", "sign", "change.roster", "--dir", "root", "--yes")

    def has_it(folder):
        return net.json("roster", "show", folder)["charter"] == 2

    def update(folder, *flags):
        return net.cli("roster", "update", "--dir", folder, "change.roster", *flags, must=False, show=True)

    status, answer = api("Goma", "POST", "/v1/roster", Path("change.roster").read_bytes())
    if not CONTROL and (status != 422 or has_it("Goma")):
        return f"the API of an office with no link took the removal: {status} {answer}"
    for folder in ("HQ", "north-new0", "Goma"):
        if not CONTROL and ("--removed-are-stopped" not in update(folder).err or has_it(folder)):
            return f"{folder} took the removal, though no quorum confirms it"
        update(folder, *([] if CONTROL else ["--removed-are-stopped"]))
        need(has_it(folder), f"{folder} did not take the charter")
    for folder in ("delegate", "Away"):
        update(folder)
        if not has_it(folder):
            return f"{folder} cannot catch up"
    if not CONTROL:
        net.cli("network", "remove-operator", "change.roster", "south")
        net.cli("network", "sign", "change.roster", "--dir", "root", "--yes")
        if "--removed-are-stopped" not in update("north").err:
            return "a signer took the removal of two operators, which its next relay would spread"


run(test)
