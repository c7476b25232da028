"""An accepted message is delivered or reported failed.

A plain office grows to three. Its first machine's folder is put back to when it was plain, and accepts a note while it
has no link. When the relays then stop it, its log must report that note, and again at the next try to start it.
`member unsent` must give back the note, a long text and a large file.

--control: the folder stays, so the office knows the note.
"""

import json
import os
import shutil
from pathlib import Path
from types import SimpleNamespace

from rig.deployment import Deployment, post
from rig.disks import roll_back, snapshot
from rig.verdict import CONTROL, run, until


def send(member):
    status, answer = post(member, "Away", b"pay once", "key")
    return status == 202 and answer["id"]


def reports(log, id):
    return any(id in line and "message_failed" in line for line in log.splitlines())


def test():
    net = Deployment()
    net.found()
    for folder in ("HQ", "Away"):
        net.enrol(folder)
    net.run("HQ")
    net.stop("HQ")
    hq = SimpleNamespace(dir=Path("HQ"), data=Path("HQ/data"))
    copy, roster = snapshot(hq), Path("HQ/roster").read_bytes()
    net.start("HQ")
    net.ready("HQ")
    members = net.grow("HQ")
    until(lambda: all(net.status(it).get("roster_published") for it in members), 60, "its growth is not published")
    for folder in (*members, *net.all_relays()):
        net.stop(folder)
    if not CONTROL:
        roll_back(hq, copy)
        shutil.rmtree("HQ/data/group")
        Path("HQ/member.toml").unlink()
        Path("HQ/roster").write_bytes(roster)
    for member in members:
        net.start(member)
    id = until(lambda: send("HQ"), 120, "it accepts nothing with no link")
    if CONTROL:
        return None if until(lambda: send("HQ2"), 60, "no repeat") == id else "the members do not know the note"
    bodies = {id: b"pay once"}
    for key, body in {"text": b"one line\n" * 9000, "file": os.urandom(9 << 20)}.items():
        bodies[post("HQ", "Away", body, key)[1]["id"]] = body
    for relay in net.all_relays():
        net.start(relay)
    until(lambda: net.processes["HQ"].poll() is not None, 90, "the relays do not stop it")
    again = net.cli("office", "--dir", "HQ", must=False)
    if not (reports(Path("HQ.log").read_text(), id) and reports(again.err, id)):
        return "it has stopped for good, and says nothing of a note that it has accepted"
    saved = net.cli("member", "unsent", "--dir", "HQ", "--out", "unsent", must=False)
    if saved.returncode != 0 or "member unsent" not in again.err:
        return f"no command gives back the mail that it has accepted: {saved.err}"
    for id, body in bodies.items():
        if Path("unsent", id).read_bytes() != body or json.loads(Path(f"unsent/{id}.json").read_text())["to"] != "Away":
            return f"{id} is not saved as it was sent"


run(test)
