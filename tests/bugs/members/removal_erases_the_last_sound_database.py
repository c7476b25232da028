"""docs/members.md: `member remove` "works on a running member too", and the others "copy what it holds". docs/store.md:
"Three members go on without losing anything".

Three members have five notes for an office that is off. One bit flips in the first member's page of `sent`. The other
two are removed, and erase their stores. If both commands succeed, all notes must arrive, after a restart or a repair.

--control: no bit flips.
"""

import time

from rig.group import Group
from rig.office import digest
from rig.replicas import flip_page, one_line
from rig.verdict import CONTROL, run, say, until, within


def test():
    net = Group(members=3)
    hub, field = net.offices
    net.healthy()
    field.stop()
    sent = {hub.insist(field, body): digest(body) for body in (b"note %d" % number for number in range(5))}
    time.sleep(8)
    # These move that page out of the database's log.
    for number in range(3):
        hub.scoped(f"t{number}", "--can", "read")
        time.sleep(1)
    net.healthy()
    if not CONTROL:
        flip_page(hub, "sent")
    for number in "32":
        if hub.cli("member remove", number, show=True).returncode == 0:
            until(net.members.pop().is_dead, 30, "a removed member goes on")

    def serves():
        return within(lambda: hub.serves() or hub.is_dead(), 30) and hub.serves()

    hub.stop()
    hub.launch()
    for flags in [], ["--lose-mail"]:
        if not serves():
            hub.stop()
            done = hub.cli("repair", *flags)
            say("repair", *flags, "exits", done.returncode, one_line(done.out + done.err))
            hub.launch()
    if not serves():
        return f"the office does not serve again: {hub.last_words()}"
    if missing := net.deliver(field, sent, 30):
        return f"{len(net.members)} member is left, and of five accepted notes these never arrive: {missing}"


run(test)
