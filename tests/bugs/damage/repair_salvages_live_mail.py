"""A page of a lone office's outbox and one of its inbox go bad. It must refuse to start and name `repair`, which must
keep all other mail, and have each loss reported to its sender. --control: no page goes bad.
"""

from rig.disks import database_alone, lose_parity, root_page, zero_database
from rig.network import Network
from rig.verdict import CONTROL, need, run, until, within

COUNT = 300


def middle_leaf(office, table):
    """Where it begins, and how many rows it has."""
    root_page(office, table)
    with database_alone(office.data / "store.db") as db:
        sql = "SELECT pgoffset, ncell FROM dbstat WHERE name = ? AND pagetype = 'leaf' ORDER BY path"
        leaves = db.execute(sql, [table]).fetchall()
    return leaves[len(leaves) // 2]


def test():
    a, b = Network(2, 48).offices
    b.greet(a)
    notes = [({"Idempotency-Key": f"k{n}"}, b"note %d" % n) for n in range(COUNT)]
    received = b.batch(a, notes)
    b.await_state(received[-1], "delivered")
    b.stop()
    sent = a.batch(b, notes)
    a.stop()
    lose_parity(a)
    pages = [middle_leaf(a, table) for table in ("sent", "inbox")]
    lost_sent, lost_received = (0 if CONTROL else rows for _, rows in pages)
    if not CONTROL:
        for at, _ in pages:
            zero_database(a, at, 512)
        a.launch()
        until(lambda: a.is_dead() or a.serves(), 60, "it neither serves nor exits")
        if not a.is_dead() or "splitmesh repair" not in a.last_words():
            return f"it does not stop with advice: {a.last_words()}"
        before, refused = (a.data / "store.db").read_bytes(), a.cli("repair")
        is_unchanged = before == (a.data / "store.db").read_bytes()
        if not (refused.returncode and b"--lose-mail" in refused.stderr and is_unchanged):
            return f"a repair gives up mail unasked: {refused.stdout}"
    repaired = a.cli("repair", "--lose-mail")
    if repaired.returncode or not CONTROL and b"%d sent" % lost_sent not in repaired.stdout:
        return f"the repair says: {repaired.stdout} {repaired.stderr}"
    a.start()
    b.start()
    a.ready()

    corrupt = [id for id in sent if a.call("GET", f"/v1/messages/{id}")[0] == 500]
    if len(corrupt) != lost_sent or len(a.get("/v1/messages?limit=1000")["messages"]) < COUNT - lost_sent:
        return f"{len(corrupt)} sent messages read as corrupt, of {lost_sent} that are lost"
    for n, id in enumerate(sent):
        if a.call("POST", f"/v1/messages?to={b}", notes[n][1], Idempotency_Key=f"k{n}")[0] == 202 and id in corrupt:
            return "the repeat of a lost message is accepted"
    last = a.send(b, b"after the repair")
    wanted = [id for id in sent if id not in corrupt] + [last]
    if (got := [id for id, _ in b.take(len(wanted), 120)]) != wanted:
        return f"{len(got)} of {len(wanted)} sound messages arrive"

    kept = dict(a.take(COUNT - lost_received, 60))
    need(all(body == notes[received.index(id)][1] for id, body in kept.items()), "wrong bodies")
    b.await_state(b.send(a, b"after the repair"), "delivered")

    def misreported():
        fates = {id: b.fate(id) for id in received}
        return {
            id: fate
            for id, fate in fates.items()
            if not (fate[0] == "collected" if id in kept else fate[1] == "lost_by_recipient")
        }

    if len(kept) != COUNT - lost_received or not within(lambda: not misreported(), 60, 1):
        return f"{len(kept)} received messages are left, and their sender reads {misreported()}"


run(test)
