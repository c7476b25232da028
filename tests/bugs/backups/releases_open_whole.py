"""What each release left opens whole: its relays' and offices' folders with their rosters and keys, queued and
uncollected mail, an exported roster and a backup. tests/members/upgrading.rs has members' folders.

--control: this version made them.
"""

import shutil

from rig.network import Network
from rig.program import PROGRAM, cli, release
from rig.verdict import CONTROL, need, run, until, within

RELEASES = [release("0.1"), release("0.2"), release("0.3"), release("0.4"), release("0.5"), release("0.6")]
RELEASES += [release("0.7")]


def what_is_lost(old):
    net = Network(program=old)
    a, b, away = net.offices
    backup, roster = net.home / "backup", net.home / "exported"
    a.ready()
    away.stop()
    uncollected, queued = a.send(b, b"uncollected"), a.send(away, b"queued")
    a.await_state(uncollected, "delivered")
    need(a.cli("backup", "--out", backup, program=old).returncode == 0, "no backup")
    need(a.cli("roster export", roster, program=old).returncode == 0, "no export")
    net.down()

    a, b, away = net.up()
    if b.take(1, 60) != [(uncollected, b"uncollected")]:
        return "uncollected mail"
    if not within(lambda: away.call("GET", f"/v1/inbox/{queued}") == (200, b"queued"), 60):
        return "queued mail"
    if any(office.name not in cli("roster", "show", roster, "--all").out for office in net.offices):
        return "the exported roster"
    a.stop()
    shutil.rmtree(a.data)
    if a.cli("restore", backup, "--yes").returncode != 0:
        return "the backup"
    a.start()
    until(away.drain, 10, "the queued mail has gone")
    if not within(lambda: a.state(uncollected) == a.state(queued) == "collected", 60):
        return f"the backup's mail, which reads {a.fates([uncollected, queued])}"
    net.down()


def test():
    for old in [PROGRAM] if CONTROL else RELEASES:
        if lost := what_is_lost(old):
            return f"after an upgrade from {old}, this does not open: {lost}"


run(test)
