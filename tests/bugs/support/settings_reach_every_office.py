"""The commands of docs/settings.md, in a network of 0.7. Settings reach an office that runs, one that was off, one
that joins a group later, and one that is upgraded later. Until then that one is sent nothing.
"""

import json
from pathlib import Path

from rig.network import Network
from rig.observer import ask, await_reports, name_observer
from rig.program import PROGRAM, must, release
from rig.settings import await_memory, await_state, own_word, printed, run_printed, state_at
from rig.verdict import run, until


def test():
    old = release("0.7")
    net = Network(4, 48, program=old)
    net.ready()
    hq, goma, away, late = net.offices
    hq.stop()
    hq.configure('keep_local = ["links", "memory_mb"]')
    for office in hq, goma, away:
        office.stop()
        office.start(PROGRAM)
    net.ready()
    name_observer(net, hq, program=old)
    await_reports(hq, goma, away, late)
    away.stop()
    waiting, dropped = goma.send(away, b"accepted before the restart"), late.metric("dropped_frames_total")

    def join_group(office):
        listed = json.loads(must("roster", "show", net.keys / "delegate", "--json"))["offices"]
        key = next(it["key"] for it in listed if it["name"] == office.name)
        options = "--dir", net.keys / "delegate", "--office", hq.dir
        must("delegate", "enrol", *options, office.name, "--key", key, "--group", "east", program=old)

    def as_printed(rest):
        line = f"splitmesh delegate settings --dir delegate {rest}"
        return run_printed(line, delegate=net.keys / "delegate", DIR=hq.dir, Goma=goma.name)

    join_group(goma)
    Path("field.toml").write_text(printed("toml")[0])
    as_printed("field.toml --office DIR --for Goma")
    Path("field.toml").write_text("memory_mb = 30")
    as_printed("field.toml --office DIR --group east")
    Path("field.toml").write_text("memory_mb = 20\noutbox_messages = 5000")
    as_printed("field.toml --office DIR --all")
    # It restarts too, which would cut off the commands below.
    await_memory(hq, 40)
    await_memory(goma, 64)
    await_state(hq, goma, "applied")
    values = {it["key"]: it["from"] for it in ask(hq, "status", goma).answer["settings"]["values"]}
    if (values["memory_mb"], values["outbox_messages"]) != (f"office {goma}", "all offices"):
        return f"it says that its settings are from {values}"
    if [state_at(hq, office) for office in (away, late)] != ["pending", "too_old"]:
        return f"the fleet view shows {hq.cli('fleet').out}"
    if "1 pending" not in run_printed("splitmesh fleet --dir DIR", DIR=hq.dir):
        return "`fleet` does not count the office that is off"
    # Copies of reports count as dropped too, and an offer would be dozens of frames.
    if late.inbox() or late.metric("dropped_frames_total") > dropped + 12:
        return "the office of 0.7 was offered settings"

    as_printed("--remove --office DIR --for Goma")
    late.stop()
    late.start(PROGRAM)
    away.start()
    for office, mb in (goma, 30), (away, 20), (late, 20), (hq, 40):
        await_memory(office, mb)
    if [id for id, _ in away.take(1, 90)] != [waiting]:
        return "mail that waited through two restarts did not arrive"
    join_group(late)
    await_memory(late, 30)
    if len(as_printed("--office DIR").splitlines()) != 2:
        return "the list does not have the settings for all and for the group"
    until(lambda: own_word(hq).get("keep_local") == ["links", "memory_mb"], 60, "headquarters keeps nothing")


run(test)
