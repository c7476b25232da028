"""Today's signers found a network and make each kind of change, and state the first voters of a network of 0.5.
After each, 0.7 must read the file as this version does, and a folder of 0.7 must take all of it and pass it on.

--old=0.5: a release that cannot read them, which must fail.
"""

import json
import os
import sys
from pathlib import Path

from rig.deployment import Deployment, any_key
from rig.mixed import Mixed
from rig.program import cli, must, release
from rig.verdict import need, run, say

OLD = release("0.5") if "--old=0.5" in sys.argv else release("0.7")
OPERATORS = "north", "south", "east", "west", "coast", "hills"


def has_all_of(old, new):
    """This version may show more fields."""
    if isinstance(old, dict):
        return all(field in new and has_all_of(value, new[field]) for field, value in old.items())
    if isinstance(old, list):
        return len(old) == len(new) and all(map(has_all_of, old, new))
    return old == new


class OldFolder:
    def __init__(self):
        must("key", "new", "--dir", "old", program=OLD)
        self.last_taken = None

    def what_it_misses(self, signer):
        must("roster", "export", "--dir", signer, "today.roster")
        made = Path("today.roster").read_bytes()
        need(made != self.last_taken, "the step changed nothing")
        self.last_taken = made
        taken = cli("roster", "update", "--dir", "old", "today.roster", program=OLD)
        if taken.returncode:
            return f"it refuses the file: {taken.err}"
        old = json.loads(must("roster", "show", "old", "--json", program=OLD))
        new = json.loads(must("roster", "show", "today.roster", "--json"))
        if new["sharing"] == "short":
            new["name"] += " [sharing: short]"
        # Each version words its own warnings.
        if not has_all_of(old | {"warnings": new["warnings"]}, new):
            return f"it reads {old}, and not {new}"
        # Bans, roles and voters are not shown, but a statement that was dropped would be missing here.
        must("roster", "export", "--dir", "old", "passed-on.roster", program=OLD)
        if Path("passed-on.roster").read_bytes() != made:
            return "it passes on another roster than it was given"


def changes(net):
    """Makes each in turn, and gives its name and the folder that then has it."""

    def delegate(verb, *args, folder="delegate"):
        done = net.cli("delegate", verb, "--dir", folder, *args, must=False)
        need(done.returncode in (0, 5), f"{verb} exited {done.returncode}: {done.err}")
        return verb, folder

    def charter(verb, *args, folder="delegate"):
        net.cli("roster", "export", "--dir", folder, "change.roster")
        net.cli("network", verb, "change.roster", *args)
        net.cli("network", "sign", "change.roster", "--dir", "root", "--yes")
        net.cli("roster", "update", "--dir", folder, "change.roster")
        return verb, folder

    def new_key(folder):
        return net.key("key", "new", "--dir", folder)

    net.found(OPERATORS, each=3)
    yield "founding", "delegate"
    for name in "HQ", "Goma", "Bunia", "Juba":
        yield delegate("enrol", name, "--key", any_key(), "--group", "congo", "--blocked", "east")
    yield delegate("rename", "Juba", "Wau")
    yield delegate("observer", "HQ")
    yield delegate("mailbox", "HQ", "--for", "Goma")
    yield delegate("anchor", "HQ")
    yield delegate("revoke", "Bunia")
    yield delegate("succeed", "Bunia", "--key", any_key())
    yield delegate("ban", "north-0")
    yield delegate("ban", "north-0", "--remove")
    yield delegate("ban", "south-0")
    yield charter("set-policy", "--spies", 3, "--jammers", 1)
    yield charter("set-policy", "--sharing", "short")
    yield charter("same-owner", "coast", "hills")

    yield charter("change-operator", "west", "--key", new_key("new-west"))
    net.cli("roster", "update", "--dir", "new-west", "delegate")
    net.cli("operator", "take-over", "--dir", "new-west")
    net.cli("operator", "vacate", "--dir", "new-west", "west-0")
    net.cli("roster", "update", "--dir", "delegate", "new-west")
    yield "an operator's take-over", "delegate"

    yield charter("rotate-delegate", "--key", new_key("second"))
    net.cli("roster", "update", "--dir", "second", "delegate")
    delegate("take-over", folder="second")
    yield delegate("enrol", "Uvira", "--key", any_key(), folder="second")
    net.cli("roster", "export", "--dir", "second", "good.roster")
    yield delegate("revoke", "Goma", folder="second")
    theft = "--stolen-since", "good.roster", "--bring-back", "Goma"
    yield charter("rotate-delegate", "--key", new_key("third"), *theft, folder="second")
    net.cli("roster", "update", "--dir", "third", "second")
    delegate("take-over", folder="third")
    yield charter("rotate-root", "--root", new_key("new-root"), folder="third")


def first_voters(_):
    net = Mixed(release("0.5"))
    net.found(OPERATORS, each=3)
    net.enrol("HQ")
    net.cli("roster", "export", "--dir", "HQ", "export.roster")
    net.upgrade("delegate")
    net.cli("delegate", "first-voters", "--dir", "delegate", "--from", "export.roster")
    yield "first-voters", "delegate"


def test():
    for history in changes, first_voters:
        Path(history.__name__).mkdir()
        os.chdir(history.__name__)
        old = OldFolder()
        for name, signer in history(Deployment()):
            if words := old.what_it_misses(signer):
                return f"after {name}, {words}"
            say(name)
        os.chdir("..")


run(test)
