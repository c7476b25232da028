"""Each release signs a history with successors, a theft, a reissue and rotations that have yet to be reissued. This
version must read every folder and file as that release does, and go on from there with no root's signature.
"""

import json
import os
import re
from pathlib import Path

from rig.deployment import Deployment, any_key
from rig.program import PROGRAM, cli, release
from rig.verdict import run, say


class Signers(Deployment):
    program = PROGRAM

    def cli(self, *args, **options):
        return super().cli(*args, program=self.program, **options)

    def key(self, *args):
        """Version 0.1 printed no checksum."""
        return re.search(r"[0-9a-f]{64}", self.cli(*args).out)[0]


def sign_a_history(net):
    net.found(each=2, policy=None)
    old, new = ("--dir", "delegate"), ("--dir", "new-delegate")
    for name in ("HQ", "Goma", "Bunia", "Juba"):
        net.cli("delegate", "enrol", *old, name, "--key", any_key())
    net.cli("delegate", "observer", *old, "HQ", must=False)
    net.cli("delegate", "succeed", *old, "Juba", "--key", any_key())
    net.cli("delegate", "revoke", *old, "Bunia", "--out", "good.roster")
    net.cli("delegate", "succeed", *old, "Goma", "--key", any_key())
    net.cli("delegate", "enrol", *old, "Planted", "--key", any_key(), "--out", "change.roster")
    net.draft_rotation("change.roster")
    can_name = "--bring-back" in net.cli("delegate", "reissue", "--help").out
    net.cli("delegate", "reissue", *new, "--as-in", "good.roster", *(("--bring-back", "Goma") if can_name else ()))
    net.cli("delegate", "enrol", *new, "Uvira", "--key", any_key(), "--out", "pending.roster")
    net.cli("network", "change-operator", "pending.roster", "north", "--key", net.key("key", "new", "--dir", "north2"))
    net.draft_rotation("pending.roster", folder="third")
    net.cli("roster", "update", "--dir", "north2", "pending.roster")


def shown(source, program=PROGRAM, like=None):
    """What the program reads there, in the fields that `like` has too."""
    whole = json.loads(cli("roster", "show", source, "--json", program=program).out)
    roster = {"observers": whole.get("observers", [])}
    for part in ("offices", "relays", "operators"):
        fields = next(iter((like or whole)[part]), ())
        roster[part] = [{field: str(it[field])[:64] for field in fields} for it in whole[part]]
    return roster


def test():
    for version in ("0.1", "0.2", "0.3", "0.4", "0.5"):
        Path(version).mkdir()
        os.chdir(version)
        net = Signers()
        net.program = release(version)
        sign_a_history(net)
        for source in ("delegate", "new-delegate", "third", "north", "north2", "north-r0", *Path().glob("*.roster")):
            was = shown(source, net.program)
            if shown(source, like=was) != was:
                say(was, shown(source))
                return f"{source} of {version} reads differently"
        net.program, before = PROGRAM, shown("third")
        net.cli("delegate", "take-over", "--dir", "third")
        net.cli("operator", "take-over", "--dir", "north2")
        net.cli("roster", "update", "--dir", "third", "north2")
        if shown("third") != before:
            return f"taking over changes a roster of {version}"
        net.revoke_unpublished("--dir", "third", "Uvira", "--out", "next.roster")
        net.cli("roster", "update", "--dir", "north-r0", "next.roster")
        if shown("north-r0") != shown("third") or not net.office_in("north-r0", "Uvira")["revoked"]:
            return f"a relay's folder of {version} does not follow the new key"
        os.chdir("..")


run(test)
