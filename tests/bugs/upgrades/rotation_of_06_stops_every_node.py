"""Under 0.6.0 the delegate's key is rotated and taken over, and an operator's is rotated with no take-over. Every node
is then upgraded. All must start, hold the same offices and relays, and carry the mail that was queued.

--control: this version runs from the start.
"""

from pathlib import Path

from rig.mixed import Mixed
from rig.program import PROGRAM, release
from rig.verdict import CONTROL, run, until, within


def test():
    net = Mixed(PROGRAM if CONTROL else release("0.6"), states_voters=False)
    net.found()
    for name in ("HQ", "Goma", "Bunia"):
        net.enrol(name)
    net.run("HQ")
    net.cli("delegate", "revoke", "--dir", "delegate", "Bunia", "--office", "HQ")
    net.cli("roster", "export", "--dir", "HQ", "first.roster")
    net.rotate("first.roster")
    net.cli("delegate", "take-over", "--dir", "new-delegate", "--office", "HQ")
    net.cli("roster", "export", "--dir", "HQ", "second.roster")
    net.cli("network", "change-operator", "second.roster", "north", "--key", net.key("key", "new", "--dir", "north2"))
    net.cli("network", "sign", "second.roster", "--dir", "root", "--yes")
    net.cli("roster", "update", "--dir", "HQ", "second.roster")
    id, before = net.send("HQ", "Goma", b"queued"), net.json("roster", "show", "HQ")

    nodes = [*net.all_relays(), "HQ", "Goma"]
    for folder in list(net.processes):
        net.stop(folder)
    net.upgrade(*nodes, "new-delegate")
    for folder in nodes:
        net.start(folder)
    until(lambda: net.processes["HQ"].poll() or net.status("HQ").get("rules_confirmed"), 60, "HQ is not confirmed", 1)
    if dead := [folder for folder in nodes if net.processes[folder].poll()]:
        return f"{len(dead)} of {len(nodes)} nodes do not start: {Path(f'{dead[0]}.log').read_text().splitlines()[-1]}"
    after = net.json("roster", "show", "HQ")
    if changed := [field for field in before if field != "digest" and before[field] != after.get(field)]:
        return f"the roster's {changed} have changed"
    if not within(lambda: net.message("HQ", id).get("state") == "delivered", 60, 0.2):
        return "queued mail does not arrive"
    done = net.cli("delegate", "revoke", "--dir", "new-delegate", "Goma", "--office", "HQ", must=False)
    if done.returncode:
        return f"the new key cannot revoke: {done.err}"


run(test)
