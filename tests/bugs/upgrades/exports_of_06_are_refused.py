"""0.6.0 founds a network, which signs its first voters, and every machine is upgraded. An export and a draft of 0.6.0
must still serve, and the delegate must be able to revoke and to enrol.

--control: this version runs from the start.
"""

from rig.mixed import Mixed
from rig.program import PROGRAM, cli, release
from rig.verdict import CONTROL, run, until


def test():
    net = Mixed(PROGRAM if CONTROL else release("0.6"), states_voters=False)
    net.found()
    net.enrol("HQ")
    net.enrol("Goma")
    net.run("HQ", "Goma")
    for file in ("old.roster", "draft.roster"):
        net.cli("roster", "export", "--dir", "HQ", file)
    net.cli("network", "change-operator", "draft.roster", "north", "--slots", 7)

    nodes = list(net.processes)
    for folder in nodes:
        net.stop(folder)
    net.upgrade(*nodes, "Bunia")
    for folder in nodes:
        net.start(folder)
    until(lambda: net.processes["HQ"].poll() or net.status("HQ").get("rules_confirmed"), 60, "HQ is not confirmed", 0.2)

    key, delegate = net.init_office("Bunia"), ("--dir", "delegate")
    steps = {
        "start": ("status", "--dir", "HQ"),
        "read an old export": ("roster", "show", "old.roster"),
        "sign an old draft": ("network", "sign", "draft.roster", "--dir", "root", "--yes"),
        "revoke": ("delegate", "revoke", *delegate, "Goma", "--office", "HQ"),
        "enrol": ("delegate", "enrol", *delegate, "Bunia", "--key", key, "--out", "new.roster"),
        "set up a new office": ("roster", "update", "--dir", "Bunia", "new.roster"),
    }
    if failed := [what for what, command in steps.items() if cli(*command, show=True).returncode]:
        return f"the upgraded network cannot {', '.join(failed)}"
    net.start("Bunia")
    net.ready("Bunia")
    if not net.arrives("Bunia", "HQ", 60):
        return "a new office's mail does not arrive"


run(test)
