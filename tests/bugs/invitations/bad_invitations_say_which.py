"""A wrong, damaged, used, expired or withdrawn invitation says which, and leaves no folder. One that is intercepted
gives nothing, and no approval is made with another office's code or for a key that has been replaced meanwhile.
"""

import shutil
import time
from pathlib import Path

from rig.inviting import RECEPTION, Agency
from rig.verdict import run, until


def refusals(net):
    shutil.copytree("delegate", "copy")
    unknown = net.cli("delegate", "invite", "--dir", "copy", "Elsewhere").out
    used, withdrawn, brief = net.invite("Used"), net.invite("Withdrawn"), net.invite("Brief")
    net.delegate("approve", net.apply("Used", used))
    late_codes = net.apply("w", withdrawn), net.apply("b", brief)
    net.delegate("invite", "Withdrawn", "--withdraw")
    if net.invite("Brief", "--expires", "1s") != brief:
        return "a repeat gives another line"
    until(lambda: net.states()["Brief"] == "expired", 30, "it does not expire")
    cases = {"hello": "not an invitation", used[:-9]: "cut short", unknown: "does not know", "": "standard input"}
    for line, words in (cases | {used: "used already", withdrawn: "withdrawn", brief: "expired"}).items():
        done = net.join("other", line, wait="1m", show=True)
        if done.returncode != 1 or words not in done.err or Path("other").exists():
            return f"an invitation that should say {words!r} says {done.err!r}, or leaves a folder"
    if any(net.delegate("approve", code, must=False, show=True).returncode != 1 for code in late_codes):
        return "a withdrawn or expired invitation is approved"
    net.delegate("approve", net.apply("b", again := net.invite("Brief")))
    if net.join("b", again).returncode != 0:
        return "a folder cannot go on with a new invitation"
    for folder in "root", "delegate", "HQ", "b":
        if net.join(folder, net.invite("Spare"), show=True).returncode != 1:
            return f"a join takes over {folder}"


def interception(net):
    line = net.invite("Goma")
    thiefs, own = net.apply("thief", line), net.apply("Goma", line)
    wrong = own[:-1] + ("1" if own[-1] == "0" else "0")
    for args in (wrong,), (own, wrong), (own, thiefs), (own, "--for", "Used"):
        if net.delegate("approve", *args, must=False, show=True).returncode != 1:
            return f"{args} is approved"
    net.delegate("approve")
    if thiefs == own or net.office_in("delegate", "Goma"):
        return "an office is enrolled without its code"
    if "Another machine" not in net.delegate("approve", own).out:
        return "headquarters is not told of the interceptor"
    if net.delegate("approve", thiefs, must=False).returncode != 1 or "used already" not in net.join("thief", line).err:
        return "an invitation works twice"
    if Path("thief/roster").exists() or net.join("Goma", line).said["key"] != net.office_in("delegate", "Goma")["key"]:
        return "the interceptor has gained something"
    net.delegate("revoke", "Goma", must=False)
    if net.delegate("approve", own, must=False).returncode != 1 or not net.office_in("delegate", "Goma")["revoked"]:
        return "an old code brings a revoked key back"
    code = net.apply("late", net.invite("Goma"))
    net.delegate("succeed", "Goma", "--key", key := net.init_office("by-hand"))
    if net.delegate("approve", code, must=False, show=True).returncode != 1:
        return "an old invitation replaces a later successor"
    if net.admit("Goma", "--successor", folder="next")["key"] in (key, None):
        return "--successor does not replace a key"
    net.apply("finder", found := net.invite("Goma", "--successor", "--preapproved"))
    net.delegate("revoke", "Goma", must=False)
    net.delegate("approve", must=False, show=True)
    if not net.office_in("delegate", "Goma")["revoked"] or net.invite("Goma") == found:
        return "a successor's line from before a seizure still works"


def preapproval(net):
    net.apply("early", careless := net.invite("Bukavu"))
    line = net.invite("Bukavu", "--preapproved")
    net.delegate("approve")
    if line == careless or net.office_in("delegate", "Bukavu"):
        return "a line that needed a code has become one that needs none"
    net.join("Bukavu", line)
    net.delegate("approve", show=True)
    if net.join("Bukavu", line).returncode != 0 or "used already" not in net.join("second", line).err:
        return "a preapproved invitation does not work once"
    for folder, name in ("greedy", "Kalemie"), ("greedy", "Kisangani"), ("Beni", "Beni"):
        net.apply(folder, net.invite(name, "--preapproved"))
    net.delegate("approve", show=True)
    if [bool(net.office_in("delegate", name)) for name in ("Kalemie", "Kisangani", "Beni")] != [True, False, True]:
        return "one key gets two names, or holds up another office"


def another_agency(net):
    """It takes the reception's address, and must not be given a recovery key, nor one whose holder has been."""
    line = net.invite("Uvira")
    net.apply("Uvira", line)
    net.stop("reception")
    key, root = (net.key("key", "new", "--dir", folder) for folder in ("rival", "rival-root"))
    net.cli("network", "create", "rival.roster", "--name", "T", "--root", root, "--delegate", key)
    net.cli("network", "sign", "rival.roster", "--dir", "rival-root", "--yes")
    net.cli("roster", "update", "--dir", "rival", "rival.roster")
    began, done = time.monotonic(), net.join("nowhere", line)
    if done.returncode != 1 or "cannot reach" not in done.err or time.monotonic() - began > 60:
        return f"with no reception, join says {done.err}"
    if net.delegate("invite", "Kindu", must=False, show=True).returncode != 5:
        return "an invitation that the reception lacks passes for one that works"
    shutil.rmtree("reception")
    net.cli("init", "reception", "--dir", "reception", "--delegate", key, "--listen", RECEPTION)
    net.open_reception()
    if "another delegate" not in net.delegate("reception", RECEPTION, must=False).err:
        return "any delegate can post"
    net.cli("delegate", "reception", "--dir", "rival", RECEPTION)
    if "another delegate" not in net.join("Uvira", net.cli("delegate", "invite", "--dir", "rival", "Uvira").out).err:
        return "one key applies to two delegates"


def test():
    net = Agency()
    return refusals(net) or interception(net) or preapproval(net) or another_agency(net)


run(test)
