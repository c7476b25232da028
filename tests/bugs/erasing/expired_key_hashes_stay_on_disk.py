"""docs/store.md, "What is erased, and when": a hash of the idempotency key and one of the body are kept until 24 hours
after the message is collected, and its id, recipient, channel and ledger for `ledger_retention_days`.

Trigger: plain use. 1,000 keyed notes are sent and collected, and the office runs for three more days with a retention
of one. The sealed rows, which the office's key opens, must then be in no file of `data`.
--control: `splitmesh repair` copies the database at the end.
"""

import time

from rig.keeping import query, still_on_disk
from rig.network import Network
from rig.uptime import ahead
from rig.verdict import CONTROL, need, run, say, until

COUNT = 1000


def test():
    net = Network(2, 48)
    a, b = net.offices
    b.greet(a)
    ids = a.batch(b, [({"Idempotency-Key": f"k{n}"}, b"yes" if n % 2 else b"no") for n in range(COUNT)])
    a.await_state(ids[-1], "delivered")
    b.drain()
    a.await_collected(ids)
    time.sleep(2)
    a.stop()
    keys = [row for (row,) in query(a, "SELECT row FROM keys")]
    blocks = [row[:200] for (row,) in query(a, "SELECT row FROM history")]
    need(len(keys) == COUNT and blocks, "the keys or the history are not there")

    a.configure("ledger_retention_days = 1")
    flag = net.home / "ahead"
    a.start(**ahead(flag, 72))
    a.ready()
    flag.touch()
    a.send(b, b"three days later")
    until(lambda: a.call("GET", f"/v1/messages/{ids[0]}")[0] == 404, 90, "the office does not forget")
    a.restart()
    a.ready()
    for _ in range(30):
        a.send(b, b"more mail, so that the log is written over")
    time.sleep(3)
    a.stop()
    if CONTROL:
        need(a.cli("repair").returncode == 0, "no repair")
    live = {row for (row,) in query(a, "SELECT row FROM keys UNION ALL SELECT substr(row, 1, 200) FROM history")}
    keys, blocks = ([row for row in rows if row not in live] for rows in (keys, blocks))
    need(len(keys) > COUNT // 2, "the keys have not expired")
    left_keys, left_blocks = still_on_disk(a, keys), still_on_disk(a, blocks)
    say("expired keys:", len(keys), left_keys, "forgotten blocks:", len(blocks), left_blocks)
    if left_keys or left_blocks:
        return (
            f"three days after they were collected, the disk still has {left_keys} of {len(keys)} hashes of keys and "
            f"bodies, and {left_blocks} of {len(blocks)} forgotten blocks of history"
        )


run(test)
