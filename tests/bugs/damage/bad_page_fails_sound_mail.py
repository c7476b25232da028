"""A page of the catalog is bad at the member that sends some queued mail. The other members' are sound, and so is every
body. All of that mail must arrive. --control: no page is bad.

Nothing says which member will send, so the page is bad at each until the first has read it.
"""

import os

from rig.disks import PAGE, TRAILER, database_alone, root_page
from rig.group import Group
from rig.office import digest
from rig.verdict import CONTROL, run, until


def leaves(member):
    """Where those of a stopped member's catalog begin."""
    root_page(member, "copies")
    with database_alone(member.data / "store.db") as db:
        sql = "SELECT pgoffset FROM dbstat WHERE name = 'copies' AND pagetype = 'leaf' ORDER BY path"
        return [at for (at,) in db.execute(sql)]


def test():
    net = Group()
    first, away = net.offices
    away.stop()
    net.healthy()
    bodies = [os.urandom(100) for _ in range(300)]
    sent = dict(zip(first.batch(away, [({}, body) for body in bodies]), map(digest, bodies), strict=True))
    for member in net.members:
        member.restart()  # One that returns gets its third copies at once, and the catalog then rests.
        net.healthy()
    for member in net.members:
        member.stop()
    places = [leaves(member)[1] + PAGE - TRAILER for member in net.members]
    for member in net.members:
        member.launch()
    net.healthy()
    # A member that copies afresh has another file.
    files = [os.open(member.data / "store.db", os.O_RDWR) for member in net.members]

    def flip():
        for file, at in zip(files, places, strict=True):
            os.pwrite(file, bytes(byte ^ 1 for byte in os.pread(file, 1, at)), at)

    if not CONTROL:
        flip()
        away.launch()
        until(lambda: any(it.said("has a bad page") for it in net.members), 120, "no member met the page", 0.02)
        flip()
    if lost := net.deliver(away, sent):
        return f"one member's bad page has failed sound mail: {lost}"


run(test)
