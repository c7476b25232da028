# Takes minutes.
"""The office's machine and the delegate's lose power at each sync and write of a join, and just after each command.
A line, a code or a personal link that was shown must still hold, and a repeat must finish the rest.
"""

import itertools
import shutil
from pathlib import Path

from rig.inviting import Agency, was_killed
from rig.power import Disk
from rig.program import cli
from rig.verdict import need, run, say


def play(net, name, victim, number):
    """Gives whether the victim was cut off before its end, and what is wrong."""
    Path(name).mkdir()
    folder, cuts = f"{name}/office", []

    def step(part, place, action):
        if part != victim:
            return action()
        disk = Disk(Path(place).absolute())
        done = action(**disk.env(at=number, kind="kill"))
        disk.cut()
        cuts.append(was_killed(done))
        return action() if cuts[-1] else done

    def delegate(verb, *args):
        return lambda **env: cli("delegate", verb, "--dir", "delegate", *args, **env)

    def join(**env):
        # A lock makes every command slow, so only the step that makes the key has one.
        lock = ("--key-file", f"{name}/secret") if victim == "application" else ()
        return net.join(folder, line, *lock, **env)

    line = step("invite", "delegate", delegate("invite", name, "--mailbox", "HQ")).out
    applied = step("application", name, join)
    if applied.returncode != 5:
        return True, f"the application fails: {applied.err}"
    approved = step("approval", "delegate", delegate("approve", applied.said["code"]))
    joined = step("welcome", name, join)
    if approved.returncode != 0 or joined.returncode != 0:
        return True, f"it does not finish: {approved.err} {joined.err}"
    key = joined.said["key"]
    if any((net.office_in(it, name) or {}).get("key") != key for it in (folder, "delegate")):
        return True, "the key is not enrolled"
    if net.delegate("recovery", "--key", key).out != net.cli("key", "recovery", "--dir", folder).out:
        return True, "the recovery key is not lodged"
    users = net.cli("token", "list", "--dir", folder).out
    if not users.startswith("staff") or "suspended" in users or "HQ" not in Path(folder, "settings.toml").read_text():
        return True, f"the office is not set up: {users}"
    shutil.rmtree(name)
    return any(cuts), None


def test():
    net = Agency()
    for victim in "invite", "application", "approval", "welcome":
        for number in itertools.count(1):
            was_cut, bug = play(net, f"{victim}-{number}", victim, number)
            if bug:
                return f"after a cut in the {victim} at call {number}, {bug}"
            if not was_cut:
                break
        say(f"{victim}: {number} cuts")
        need(number >= 3, f"the {victim} was hardly cut")


run(test)
