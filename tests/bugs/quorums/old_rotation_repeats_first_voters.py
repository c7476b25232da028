"""The root signs a rotation under 0.5, and it is handed in after the upgrade and its first voters. One side of a later
cut adds relays and asks for `first-voters`, and the new key obliges. Goma has had voters, so that must sign nothing.
See rig/added_side.py.
"""

import shutil

from rig.added_side import leaks
from rig.mixed import Mixed
from rig.program import release
from rig.verdict import run, until


def test():
    net = Mixed(release("0.5"))

    def upgrade_and_rotate():
        net.cli("roster", "export", "--dir", "HQ", "rotation.roster")
        net.draft_rotation("rotation.roster", folder="next")
        net.upgrade(*net.processes, *net.relays, "delegate", "next", "copy")
        net.upgrade(*(f"{name}-new{number}" for name in net.relays for number in range(6)))
        net.cli("delegate", "take-over", "--dir", "next", "--office", "HQ", show=True, timeout=200)
        until(lambda: net.json("roster", "show", "Goma")["charter"] == 3, 60, "Goma lacks the rotation", 0.2)
        net.cli("roster", "export", "--dir", "HQ", "whole.roster")
        shutil.rmtree("delegate")
        for folder in ("delegate", "copy"):
            shutil.copytree("next", folder)

    def oblige():
        until(lambda: net.status("Goma").get("name"), 60, "Goma did not start", 0.2)
        net.cli("doctor", "--dir", "Goma", must=False, show=True, timeout=200)
        net.cli("delegate", "first-voters", "--dir", "copy", "--office", "Goma", must=False, show=True, timeout=200)

    return leaks(net, before_cut=upgrade_and_rotate, once_added=oblige)


run(test)
