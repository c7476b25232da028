"""docs/store.md, "Damage": `repair --lose-mail` gives up only what is lost.

Trigger: five notes are collected while their sender is off. Its row of the last one then goes bad, and is given up.
The other four must read `collected`. --control: the bad row is that of the first.
"""

from rig.disks import change_database, lose_parity
from rig.network import Network
from rig.verdict import CONTROL, need, run, until


def test():
    a, b, box = Network(3, 48).offices
    b.use_mailbox(box, a)
    ids = [a.send(b, b"note") for _ in range(5)]
    a.await_state(ids[-1], "held")
    order = a.message(ids.pop(0 if CONTROL else -1))["cursor"].split("-")[1]
    a.stop()
    b.start()
    need(len(b.take(5, 60)) == 5, "the mail did not arrive")
    lose_parity(a)
    change_database(a, f"UPDATE sent SET row = zeroblob(length(row)) WHERE ord = {order}")
    need(a.cli("repair", "--lose-mail", show=True).returncode == 0, "the repair failed")
    a.start()
    until(lambda: {*map(a.state, ids)} <= {"collected", "failed"}, 90, "the notes do not settle")
    if "failed" in map(a.state, ids):
        return f"sound mail that was collected reads {a.fates(ids)}"


run(test)
