"""Holders of preapproved lines apply with a relay's key and an office's. Neither is enrolled, and the honest office
that applies beside them is.
"""

import shutil
from pathlib import Path

from rig.inviting import Agency
from rig.verdict import run


def test():
    net = Agency()
    for owner in "north-r0", "HQ":
        folder, name, honest = Path(f"as {owner}"), f"False {owner}", f"Beside {owner}"
        folder.mkdir()
        shutil.copy(Path(owner, "identity.key"), folder)
        (folder / "token").touch()
        net.apply(folder, net.invite(name, "--preapproved"))
        net.apply(honest, net.invite(honest, "--preapproved"))
        said = net.delegate("approve", must=False, show=True).err
        if net.office_in("delegate", name) or not net.office_in("delegate", honest):
            return f"the key of {owner} is enrolled again, or holds up another office: {said}"


run(test)
