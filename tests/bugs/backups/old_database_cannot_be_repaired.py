"""docs/store.md: if pages of `store.db` lack confirmed writes, `repair --lose-mail` lets the office go on. An old
`store.db` is put back by itself. It has queued mail that has since been collected.

--control: the database stays.
"""

from rig.keeping import starts
from rig.network import Network
from rig.verdict import CONTROL, run, until, within


def test():
    office, recipient = Network(2, 48).offices
    recipient.greet(office)
    recipient.stop()
    ids, got = [office.insist(recipient, b"note %d" % n) for n in range(400)], []
    office.stop()
    old = (office.data / "store.db").read_bytes()
    office.start()
    recipient.start()
    ids += [office.insist(recipient, b"note %d" % n) for n in range(400, 700)]
    until(lambda: got.extend(recipient.drain()) or len(got) >= len(ids), 120, "mail does not arrive")
    for id in ids:
        office.await_state(id, "collected")
    for _ in range(3):
        office.restart()
    office.stop()
    if not CONTROL:
        (office.data / "store.db").write_bytes(old)
    # At times so few pages are old that the parity mends them.
    is_whole = (repair := office.cli("repair", show=True)).returncode == 0
    if not is_whole and "--lose-mail" not in repair.err:
        return f"`repair` does not ask: {repair.err}"
    if not is_whole and (repair := office.cli("repair", "--lose-mail", show=True)).returncode or not starts(office):
        return f"there is no way on: {repair.err} {office.last_words()}"
    if is_whole and [office.insist(recipient, b"note %d" % n) for n in range(700)] != ids:
        return "`repair` has given up writes unasked"
    id = office.insist(recipient, b"after the repair")
    if not within(lambda: id in got or got.extend(recipient.drain()), 120):
        return f"new mail does not arrive: {office.fate(id)}"
    if len(got) != len(set(got)):
        return "collected mail comes again"


run(test)
