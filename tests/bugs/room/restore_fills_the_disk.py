"""A backup of 22 KB is restored on an empty disk of 128 MiB. The office's first start fills that disk with zeros. It
then refuses every send for good, though it holds no mail any more.

The old office once had a backlog of 200 MiB, which has been delivered and collected. One note that was sent after
it still waits. --recovery-key: restore as a successor does. --control: that note is sent before the backlog.
"""

import os
import shutil
import sys
import time

from rig.disks import small_disk
from rig.network import Network
from rig.program import cli, must
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network()
    office, busy, away = net.offices
    office.ready()
    busy.stop()
    away.stop()
    note = CONTROL and office.send(away, b"the note")
    backlog = [office.send(busy, os.urandom(4 << 20)) for _ in range(50)]
    note = note or office.send(away, b"the note")
    busy.start()

    def drained():
        for it in busy.inbox():
            busy.collect(it["id"])
        return office.state(backlog[-1]) == "collected"

    until(drained, 100, "the backlog did not drain")
    print(must("backup", "--dir", office.dir, "--out", net.home / "backup").splitlines()[0])
    office.stop()
    data = office.data
    shutil.rmtree(data)
    small_disk(office, 128)
    (net.home / "recovery").write_text(must("key", "recovery", "--dir", office.dir))
    restored = cli(
        "restore",
        "--dir",
        office.dir,
        net.home / "backup",
        *(["--recovery-key", net.home / "recovery"] if "--recovery-key" in sys.argv else []),
    )
    print("restore: exit", restored.returncode, restored.err, "free:", shutil.disk_usage(data).free)
    if restored.returncode:
        return "a small backup cannot be restored on an empty disk"
    office.start()
    time.sleep(5)
    away.start()
    until(lambda: away.inbox(), 40, "the note did not arrive")
    away.collect(note)
    answers = []

    def takes_mail():
        answers.append(office.call("POST", f"/v1/messages?to={busy.name}", b"x"))
        return answers[-1][0] == 202

    if within(takes_mail, 20, 1):
        return None
    office.stop()
    office.start()
    if not within(takes_mail, 20, 1):
        store = office.get("/v1/status")["store"]
        print(answers[-1], {it.name: it.stat().st_blocks * 512 for it in data.iterdir()})
        return (
            f"with {store['outbox_messages']} messages in its outbox and {store['inbox_messages']} in its inbox, "
            f"the office has {store['disk_free_bytes']} bytes free, and sends get {answers[-1][0]}, also "
            "after a restart"
        )


run(test)
