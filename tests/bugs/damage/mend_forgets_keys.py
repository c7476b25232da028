"""The root of the keys cannot be read during one start, which must cost nothing. Then it is zeroed, with the roots of
the history: no repeat may be delivered again, and no audit may pass.

--control: it stays sound.
"""

import time

from rig.audit import audit, causes
from rig.disks import bad_sector, lose_parity, root_page, zero_database
from rig.network import Network
from rig.verdict import CONTROL, need, run, until


def test():
    a, b = Network(2, 48).offices
    b.greet(a)
    ids = a.batch(b, [({"Idempotency-Key": f"k{n}"}, b"pay %d" % n) for n in range(300)])
    need(len(b.take(300, 60)) == 300, "not delivered")
    a.await_collected(ids)
    time.sleep(3)
    a.stop()
    lose_parity(a)
    at = root_page(a, "keys")

    env, flag = bad_sector(a, at, "store.db")
    CONTROL or flag.touch()
    a.launch(**env)
    until(lambda: a.serves() or a.is_dead(), 60, "it neither serves nor exits")
    a.stop()
    a.start()
    if lost := sum(a.state(id) != "collected" for id in ids):
        return f"a read error that passed cost the history of {lost} messages"

    a.stop()
    lose_parity(a)
    for at in [] if CONTROL else [root_page(a, tree) for tree in ("keys", "history", "history_uncollected")]:
        zero_database(a, at, 4096)
    a.start()
    a.ready()
    for n in range(300):
        a.call("POST", f"/v1/messages?to={b}", b"pay %d" % n, Idempotency_Key=f"k{n}")
    last = a.send(b, b"new", Idempotency_Key="new")
    a.await_state(last, "delivered")
    if again := len(b.inbox()) - 1:
        return f"{again} repeats under their keys were delivered a second time"
    if any(a.call("GET", f"/v1/messages/{id}")[0] == 404 for id in ids):
        return "sent messages are unknown"
    need(a.cli("audit export", "--out", "audit").returncode == 0, "no export")
    need(a.cli("roster export", "roster").returncode == 0, "no roster")
    found = causes(audit("audit")) - {"unwitnessed"}
    if found != (set() if CONTROL else {"incomplete"}):
        return f"the audit finds {found}, and must be incomplete exactly if ledgers were lost"


run(test)
