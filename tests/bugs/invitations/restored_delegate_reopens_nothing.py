"""The delegate's folder is restored from a backup in which two preapproved invitations were still open. One has since
been withdrawn, and the other used by an office that was then renamed. Neither may enrol whoever has its line.
"""

import shutil
from pathlib import Path

from rig.inviting import Agency
from rig.verdict import need, run


def test():
    net = Agency()
    astray, used, waiting = (net.invite(name, "--preapproved") for name in ("Goma", "Uvira", "Beni"))
    shutil.copytree("delegate", "backup")
    net.delegate("invite", "Goma", "--withdraw")
    net.apply("Uvira", used)
    net.delegate("approve")
    need(net.join("Uvira", used).returncode == 0, "Uvira does not join")
    net.delegate("rename", "Uvira", "Uvira port")
    net.cli("roster", "update", "--dir", "backup", "delegate")
    shutil.rmtree("delegate")
    Path("backup").rename("delegate")

    for when in "at once", "after a restart of the reception":
        net.delegate("approve")
        for name, line, words in ("Goma", astray, "withdrawn"), ("Uvira", used, "used already"):
            said = net.join(f"thief of {name}", line).err
            net.delegate("approve")
            if net.office_in("delegate", name) or words not in said:
                return f"{when}, the ended invitation for {name} works again: {said}"
        net.stop("reception")
        net.open_reception()
    posts = Path("reception.log").read_text().count("has posted")
    net.delegate("invitations")
    net.delegate("invitations")
    if Path("reception.log").read_text().count("has posted") > posts + 1:
        return "the same board is posted at every look"
    net.delegate("invite", "Goma", "--withdraw")
    net.admit("Goma")
    net.apply("Beni", waiting)
    net.delegate("approve")
    return None if net.join("Beni", waiting).returncode == 0 else "an invitation that was still open has ended"


run(test)
