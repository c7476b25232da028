"""docs/store.md, "Repair": it "counts what is lost".

Trigger: one queued message is lost beyond the parity, and `repair --lose-mail` gives it up. `repair` is then run again,
with no new damage, as for getting space back. The office has no packed history, so no block of it can be lost.
--control: no row is lost.
"""

from rig.disks import flip, lose_parity, root_page
from rig.keeping import query
from rig.network import Network
from rig.verdict import CONTROL, need, run


def test():
    a, b = Network(2, 48).offices
    b.stop()
    a.ready()
    for n in range(5):
        a.send(b, b"note %d" % n)
    a.stop()
    if not CONTROL:
        root_page(a, "sent")
        lose_parity(a)
        ((row,),) = query(a, "SELECT row FROM sent WHERE ord = 3")
        flip(a, (a.data / "store.db").read_bytes().index(row), "store.db")
    need(not query(a, "SELECT 1 FROM history"), "there is packed history")
    first, second = a.cli("repair", "--lose-mail", show=True), a.cli("repair", show=True)
    need(first.returncode == second.returncode == 0, "no repair")
    if query(a, "SELECT 1 FROM history"):
        return f"a second repair makes up a lost block of history, and says: {second.out}"


run(test)
