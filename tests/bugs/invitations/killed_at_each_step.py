# Takes minutes.
"""`invite`, `join`, `approve` and the reception are each killed at every sync, rename and write to a socket.
A repeat must then give one enrolled key, a lodged recovery key and a first user.
"""

import itertools
import os
import signal
from pathlib import Path

from rig.inviting import STEPS, Agency, killed_at, was_killed
from rig.program import cli, family
from rig.verdict import need, run, say


def play(net, name, victim, prefix):
    """Gives whether the victim was killed, and what is wrong."""
    kills = []

    def step(part, action):
        if part == victim:
            kills.append(was_killed(first := action(prefix=prefix)))
            if not kills[-1]:
                return first
        done = action()
        # `invite` exits 5 if the reception has not confirmed, and must then be repeated too.
        has_failed = done.returncode != (5 if part == "application" else 0)
        if victim == "reception" and (has_failed or net.processes[victim].poll() is not None):
            kills.append(net.processes[victim].wait(30) != 0)
            net.open_reception()
            return action()
        return done

    def delegate(*args):
        return lambda **options: cli("delegate", args[0], "--dir", "delegate", *args[1:], **options)

    line = step("invite", delegate("invite", name, "--mailbox", "HQ")).out

    def join(**options):
        return net.join(name, line, **options)

    applied = step("application", join)
    if "does not know" in applied.err and victim == "reception":
        return True, "the reception has forgotten an invitation"
    if applied.returncode != 5:
        return True, f"the application fails: {applied.err}"
    approved = step("approval", delegate("approve", applied.said["code"]))
    joined = step("welcome", join)
    if approved.returncode != 0 or joined.returncode != 0:
        return True, f"it does not finish: {approved.err} {joined.err}"
    key, settings = joined.said["key"], Path(name, "settings.toml").read_text()
    if net.office_in(name, name)["key"] != key or net.office_in("delegate", name)["key"] != key:
        return True, "the key is not enrolled"
    if net.delegate("recovery", "--key", key).out != net.cli("key", "recovery", "--dir", name).out:
        return True, "the recovery key is not lodged"
    users = net.cli("token", "list", "--dir", name).out
    if 'mailbox = "HQ"' not in settings or not users.startswith("staff") or "suspended" in users:
        return True, f"the office is not set up: {settings} {users}"
    return any(kills), None


def restart_reception(net, prefix):
    process = net.processes["reception"]
    if process.poll() is None:
        os.kill(family(process.pid)[-1], signal.SIGKILL)
        process.wait(30)
    net.open_reception(prefix)


def test():
    net, last = Agency(), {}
    for victim in "invite", "application", "approval", "welcome", "reception":
        kills = 0
        for call in STEPS:
            for number in itertools.count(1):
                name, prefix = f"{victim} {call} {number}", killed_at(call, number)
                if victim == "reception":
                    restart_reception(net, prefix)
                was_cut, bug = play(net, name, victim, prefix)
                if bug:
                    return f"after a kill in the {victim} at {call} {number}, {bug}"
                if not was_cut:
                    break
                kills, last[victim] = kills + 1, name
        say(f"{victim}: {kills} kills")
        need(kills >= 3, f"the {victim} was hardly killed")
    net.run("HQ")
    for name in last.values():
        net.start(name)
    return next((f"{name} moves no mail" for name in last.values() if not net.moves_mail(name)), None)


run(test)
