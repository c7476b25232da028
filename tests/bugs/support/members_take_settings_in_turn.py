"""An observer of three members sets all. They start again one at a time, and none while another is down. That one
catches up when it returns. An office that has lost its folder's settings is given them again.
"""

import json
from itertools import pairwise

from rig.group import Group
from rig.observer import await_reports, name_observer
from rig.settings import await_memory, await_state, own_word, sign
from rig.verdict import run, until


def trial_of(member):
    """When it decided to start again, and when it passed."""
    until(lambda: member.said('"stage":"Applied"'), 60, "a member has not logged the end of its trial")
    lines = [json.loads(line) for line in member.logged().splitlines() if '"stage"' in line]
    return [next(it["timestamp"] for it in lines if it["stage"] == stage) for stage in ("OnTrial", "Applied")]


def test():
    net = Group()
    net.ready()
    net.healthy()
    (first, second, third), field = net.members, net.offices[1]
    name_observer(net, first)
    await_reports(first, field, first)
    third.stop()
    until(lambda: first.get("/v1/status").get("group", {}).get("failures_to_spare") == 0, 60, "one can be spared")
    until(lambda: sign(net, first, "memory_mb = 132", "--all", must=False).returncode == 0, 60, "nothing is signed", 1)
    await_memory(field, 132)
    for member in first, second:
        until(lambda it=member: "spared" in (own_word(it).get("why") or ""), 200, "a member does not wait", 0.2)
    waiting = first.insist(field, b"before")

    field.stop()
    (field.dir / "signed-settings").unlink()
    third.start()
    for member in net.members:
        # A member keeps 32 MB for its copies.
        await_memory(member, 100)
    trials = sorted(map(trial_of, net.members))
    if any(one[1] > later[0] for one, later in pairwise(trials)):
        return f"their trials overlap: {trials}"
    field.start()
    await_memory(field, 132)
    await_state(second, first, "applied")
    if [id for id, _ in field.take(1, 90)] != [waiting]:
        return "mail did not outlive the restarts"


run(test)
