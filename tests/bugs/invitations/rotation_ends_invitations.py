"""docs/deployment.md, on rotating the delegate's key: the old key's invitations end, the new key's work through the
same reception, and the old folder still opens the recovery keys that were lodged with it.
"""

import re
from pathlib import Path

from rig.inviting import RECEPTION, Agency
from rig.verdict import run


def test():
    net = Agency()
    net.run("HQ")
    key, line = net.admit("Goma")["key"], net.invite("Bukavu")
    code = net.apply("Bukavu", line)
    net.cli("roster", "update", "--dir", "HQ", "delegate")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.rotate("change.roster")
    net.cli("delegate", "take-over", "--dir", "new-delegate", "--office", "HQ")
    if net.delegate("approve", code, "--office", "HQ", must=False, show=True).returncode != 1:
        return "a retired key approves an office"

    net.stop("reception")
    settings, new_key = Path("reception/settings.toml"), net.key("key", "show", "--dir", "new-delegate")
    settings.write_text(re.sub(r'delegate = ".*"', f'delegate = "{new_key}"', settings.read_text()))
    net.open_reception()
    Path("delegate").rename("retired")
    Path("new-delegate").rename("delegate")
    net.delegate("reception", RECEPTION)
    if "does not know" not in net.join("Bukavu", line).err:
        return "a retired key's invitation still works"
    net.admit("Bukavu", folder="anew")
    net.start("anew")
    if not net.moves_mail("anew"):
        return "an office that the new key has invited moves no mail"
    net.cli("roster", "update", "--dir", "retired", "HQ")
    lodged = net.cli("delegate", "recovery", "--dir", "retired", "--key", key).out
    if lodged != net.cli("key", "recovery", "--dir", "Goma").out:
        return "the retired folder gives another recovery key"


run(test)
