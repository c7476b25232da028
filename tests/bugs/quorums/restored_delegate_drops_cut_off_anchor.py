"""A copy of the delegate's folder from before the anchor was named makes HQ an observer. See rig/lost_role.py."""

from rig.lost_role import leaks
from rig.verdict import run


def sign_with_backup(net):
    net.cli("delegate", "observer", "--dir", "backup", "#3", show=True)
    net.cli("delegate", "observer", "--dir", "backup", "#0", show=True)
    return "backup"


def replace_anchor(net, delegate):
    net.stop("HQ")
    net.cli("delegate", "anchor", "--dir", delegate, "Wau", "--office", "Wau", "--former-is-stopped", show=True)


run(lambda: leaks(sign_with_backup, replace_anchor))
