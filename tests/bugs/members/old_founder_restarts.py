"""A plain office grows to three, publishes that, and accepts mail. The first machine's folder is put back to when it
was plain, and starts once with no link. At its next start it must still stop, and must not take the office over. It
does that only once its mark has been deleted, as its last words advise if no other member is left.

--control: it has no start without a link.
"""

import shutil
from pathlib import Path

from rig.deployment import Deployment, post
from rig.verdict import CONTROL, need, run, until, within


def send(member):
    status, answer = post(member, "Away", b"pay once", "key")
    return status == 202 and answer["id"]


def test():
    net = Deployment()
    net.found()
    for folder in ("HQ", "Away"):
        net.enrol(folder)
    net.run("HQ")
    net.stop("HQ")
    shutil.copytree("HQ", "old")
    net.start("HQ")
    net.ready("HQ")
    members = net.grow("HQ")
    first = until(lambda: send("HQ2"), 60, "no send")
    net.ready("HQ")
    until(lambda: all(net.status(it).get("roster_published") for it in members), 60, "its growth is not published")
    for folder in (*members, *net.all_relays()):
        net.stop(folder)
    shutil.rmtree("HQ")
    Path("old").rename("HQ")
    if not CONTROL:
        net.start("HQ")
        until(lambda: net.status("HQ"), 30, "it does not start")
        net.stop("HQ")
    for folder in (*net.all_relays(), *members):
        net.start(folder)
    if not within(lambda: net.processes["HQ"].poll() is not None, 45):
        return f"the old founder goes on with a link, and gives {send('HQ')} for the key of {first}"
    need("member replace 1" in Path("HQ.log").read_text(), "it ended for another reason")

    for member in members[1:]:
        net.stop(member)
    Path("HQ/data/outdated").unlink()
    net.start("HQ")
    if not within(lambda: send("HQ"), 60):
        return "with its mark deleted, the founder does not go on"


run(test)
