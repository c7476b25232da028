"""Any one of three members can be lost with its disk, and no mail is lost (docs/members.md). Members of 0.6 lose power,
and start with this version. The first lacks the disk for its upgrade and exits, so it is replaced, with no
`--lose-mail`. The logs of the other two had all the mail.

--control: the first is replaced without having started this version.
"""

import random
import time
from signal import SIGCONT, SIGSTOP

from rig.disks import fill, small_disk
from rig.group import Group
from rig.office import digest
from rig.power import Disk
from rig.program import release
from rig.verdict import CONTROL, need, run, until

ROOM, WAL_HEADER_BYTES = 64 << 10, 32


def cut_power_after_mail(net):
    """Gives the notes, of which the last are in no database's synced part."""
    disks, sent = [], {}
    for member in net.members:
        member.stop()
        disks.append(Disk(member.data))
    for member, disk in zip(net.members, disks, strict=True):
        member.launch(release("0.6"), **disk.env())
    for member in net.members:
        member.ready()

    def synced_frames():
        """The first write after a checkpoint syncs a new header, which holds no mail."""
        return [disk.as_synced((disk.folder / "store.db-wal").stat().st_ino)[WAL_HEADER_BYTES:] for disk in disks]

    def pauses_between_syncs():
        for member in net.members:
            member.signal(SIGCONT)
        time.sleep(random.uniform(0.5, 1))  # They sync twice a second.
        before, body = synced_frames(), b"note %d" % len(sent)
        sent[net.members[0].insist("office-2", body)] = digest(body)
        time.sleep(0.01)
        for member in reversed(net.members):
            member.signal(SIGSTOP)
        time.sleep(0.01)
        return all(map(bytes.startswith, before, synced_frames()))

    until(pauses_between_syncs, 60, "a database is always synced first")
    for member, disk in zip(net.members, disks, strict=True):
        member.kill()
        disk.cut(names=True)
        member.lose_memory()
    return sent


def test():
    net = Group(program=release("0.6"))
    first, field = net.offices
    net.ready()
    field.stop()
    sent = cut_power_after_mail(net)
    net.upgrade_relays()
    net.members.remove(first)
    if not CONTROL:
        small_disk(first, 200)
        process = first.launch()
        # Its disk fills only once it has looked for room.
        until(lambda: first.said("is upgraded once"), 60, "the first does not start")
        (first.data / "room").write_bytes(bytes(ROOM))
        fill(first, 0)
        (first.data / "room").unlink()
    for member in net.members:
        member.launch()
    until(lambda: all(member.said("is upgraded once") for member in net.members), 60, "the two do not start")
    if not CONTROL:
        process.wait(60)
        need("its disk lacks room" in first.last_words(), first.last_words())
        until(lambda: all(member.said("upgrading the store") for member in net.members), 60, "the two do not upgrade")
    time.sleep(2)
    net.add(verb=("replace", "1"))
    net.healthy()
    if missing := net.deliver(field, sent):
        return f"of {len(sent)} notes, this accepted mail is gone: {missing}"


run(test)
