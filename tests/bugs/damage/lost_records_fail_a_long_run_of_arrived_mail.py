# Expected to fail: mail that is in its recipient's inbox has failed
"""docs/store.md, "Damage": `repair --lose-mail` gives up only what is lost.

Trigger: 3,000 notes of one channel arrive by mailbox while their sender is off. The mailbox goes down with the receipt,
and the recipient's table `records` is lost beyond the parity. --control: there are 500.
"""

from rig.disks import PAGE, lose_parity, root_page, zero_database
from rig.network import Network
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network(3, 48)
    a, b, box = net.offices
    b.use_mailbox(box, a)
    ids = [id for _ in range(1 if CONTROL else 6) for id in a.batch(b, [({}, b"a note")] * 500)]
    until(lambda: a.state(ids[-1]) == "held", 240, "the mail is not held", 0.5)
    a.stop()
    b.start()
    until(lambda: b.call("GET", f"/v1/inbox/{ids[-1]}")[0] == 200, 240, "the mail did not arrive", 0.5)
    b.stop()
    box.stop()
    at = root_page(b, "records")
    lose_parity(b)
    zero_database(b, at, PAGE)
    need(b.cli("repair", "--lose-mail", show=True).returncode == 0, "the repair failed")
    b.start(), a.start()
    ends = ids[0], ids[-1]
    until(lambda: {*map(a.state, ends)} <= {"delivered", "failed"}, 120, "the sender does not hear", 0.5)
    need(b.call("GET", f"/v1/inbox/{ids[0]}")[0] == 200, "the inbox has changed")
    if "failed" in map(a.state, ends):
        return f"mail that is in its recipient's inbox has failed: {a.fates(ids)}"


run(test)
