"""docs/members.md: "`replace` and `remove` refuse a dead member that may have such a copy", the only one of some mail.

Members 2 and 3 accept a message while 1 is off. Then 2's disk goes back, and 3 is off with a sound one. `member list`
advises `member replace 3`. That is run, and 3 is later switched on. --control: it is not run.
"""

import shutil

from rig.group import Group
from rig.office import digest
from rig.verdict import CONTROL, run, say, until


def test():
    net = Group()
    net.healthy()
    net.ready()
    (behind, gone_back, holder), other = net.members, net.offices[1]
    other.stop()
    gone_back.stop()
    shutil.copytree(gone_back.data, net.home / "old")
    gone_back.start()
    net.healthy()
    behind.stop()
    sent = {gone_back.insist(other, b"note"): digest(b"note")}
    gone_back.kill()
    holder.kill()
    shutil.rmtree(gone_back.data)
    (net.home / "old").rename(gone_back.data)
    behind.launch()
    gone_back.launch()
    until(lambda: [row["waiting_for"] for row in net.listing()["members"]] == [[3], [3], []], 60, "none waits for 3")
    if not CONTROL:
        behind.cli("member replace", 3, "--out", net.home / "new", timeout=200, show=True)
    holder.launch()
    until(lambda: behind.serves() and (holder.serves() or holder.is_dead()), 90, "the office does not come back")
    say(holder.last_words())
    if missing := net.deliver(other, sent):
        return f"accepted mail is lost with one old disk, and with no --lose-mail: {missing}"


run(test)
