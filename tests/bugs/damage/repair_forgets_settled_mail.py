"""One bit flips in the count of rows on a page of settled mail that is not packed yet, so the page shows one row less.
The start repairs the database. That message must still be known, or read as `corrupt`. --control: no bit flips.
"""

from rig.disks import flip, lose_parity, root_page
from rig.network import Network
from rig.verdict import CONTROL, need, run

LEAF, ROW_COUNT_AT = 13, 4


def test():
    a, b = Network(2, 48).offices
    b.greet(a)
    ids = a.batch(b, [({}, b"x")] * 4)
    need(len(b.take(4, 60)) == 4, "the mail did not arrive")
    for id in ids:
        a.await_state(id, "collected")
    a.stop()
    lose_parity(a)
    at = root_page(a, "sent")
    page = (a.data / "store.db").read_bytes()[at:]
    need((page[0], page[ROW_COUNT_AT]) == (LEAF, 5), "the messages are not on that page")
    if not CONTROL:
        flip(a, at + ROW_COUNT_AT, "store.db")
    a.start()
    if 404 in [a.call("GET", f"/v1/messages/{id}")[0] for id in ids]:
        audit = a.cli("audit export", "--out", a.dir / "ledgers", show=True)
        return f"a collected message gives 404, as if it had never been sent. Its export exits {audit.returncode}"


run(test)
