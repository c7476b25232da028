"""docs/members.md: with three members, "any one can be lost with its disk, and no mail is lost".

Members 2 and 3 accept a message while 1 is off. They then go off, and 2 loses its disk. At 1, `member replace 3` is
refused. So the others are started, first 2 and then 3. --control: that command is not tried.
"""

import shutil

from rig.group import Group
from rig.office import digest
from rig.verdict import CONTROL, need, run, say, until


def test():
    net = Group()
    net.healthy()
    net.ready()
    (behind, emptied, holder), other = net.members, net.offices[1]
    other.stop()
    behind.stop()
    sent = {emptied.insist(other, b"note"): digest(b"note")}
    emptied.kill()
    holder.kill()
    shutil.rmtree(emptied.data)

    def awaited():
        return [row["waiting_for"] for row in net.listing()["members"]]

    behind.launch()
    until(lambda: awaited() == [[2, 3], [], []], 60, "1 does not wait for the others")
    if not CONTROL:
        done = behind.cli("member replace", 3, "--out", net.home / "new", timeout=200, show=True)
        need("must be running" in done.err, "the command is not refused")
    emptied.launch()
    until(lambda: behind.serves() or awaited() == [[3], [3], []], 90, "2 does not start")
    holder.launch()
    until(lambda: behind.serves() and (holder.serves() or holder.is_dead()), 90, "the office does not come back")
    say(holder.last_words())
    if missing := net.deliver(other, sent):
        return f"accepted mail is lost with one disk, after a command that was refused: {missing}"


run(test)
