"""One bit flips in the index of an office's packed history, which has no checksum. --control: none does."""

import time

from rig.disks import database_alone, lose_parity
from rig.network import Network
from rig.verdict import CONTROL, need, run


def test():
    a, b = Network(2, 48).offices
    ids = a.batch(b, [({}, b"x")] * 300)
    need(len(b.take(300, 60)) == 300, "not delivered")
    a.await_collected(ids)
    time.sleep(1)
    a.stop()
    lose_parity(a)
    with database_alone(a.data / "store.db") as db, db:
        first = db.execute("SELECT recipient, ord FROM history_index ORDER BY ord").fetchone()
        need(first, "nothing was packed")
        flipped = first[0] ^ (not CONTROL)
        db.execute("UPDATE history_index SET recipient = ? WHERE recipient = ? AND ord = ?", [flipped, *first])
    a.start()
    unknown = sum(a.call("GET", f"/v1/messages/{id}")[0] == 404 for id in ids)
    return unknown and f"each of {unknown} collected messages gives 404"


run(test)
