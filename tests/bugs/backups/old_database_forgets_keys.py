"""An old `store.db` is put back by itself, under the newer log. All mail since has been collected, so it has as many
live rows as the log says. The office must not start and take a repeated send for a new one. `repair` must ask before
it goes on without those writes, and mail must then move.

--control: the database stays.
"""

from rig.disks import PAGE, logged_pages
from rig.keeping import starts
from rig.network import Network
from rig.verdict import CONTROL, need, run, until, within

SHORT_LOG = 40 * PAGE


def test():
    office, recipient = Network(2, 48).offices
    recipient.greet(office)

    def exchange(numbers):
        ids, got = {n: office.insist(recipient, b"note %d" % n) for n in numbers}, []
        until(lambda: got.extend(recipient.drain()) or len(got) >= len(ids), 120, "mail does not arrive")
        for id in ids.values():
            office.await_state(id, "collected")
        return ids

    exchange(range(400))
    office.stop()
    old = (office.data / "store.db").read_bytes()
    office.start()
    later = exchange(range(400, 700))
    # Beside a long log, so few of the other pages are old that the parity mends them all.
    while max(logged_pages(office).values()) > SHORT_LOG:
        later |= exchange([400 + len(later)])
        need(len(later) < 400, "the log is never short")
    # The log then has the records of these starts, whose count would show the loss.
    for _ in range(3):
        office.restart()
    office.stop()
    if not CONTROL:
        (office.data / "store.db").write_bytes(old)

    if starts(office):
        again = sum(office.try_send(recipient, b"note %d" % n) not in (id, None) for n, id in later.items())
        if again or CONTROL:
            return again and f"it starts, and takes {again} of {len(later)} repeated sends for new ones"
        office.stop()
    need(not CONTROL, "it does not start")
    if "--lose-mail" not in (repair := office.cli("repair", show=True)).err:
        return f"`repair` does not ask: {repair.out} {repair.err}"
    if "as after a restore" not in (repair := office.cli("repair", "--lose-mail", show=True)).out or not starts(office):
        return f"there is no way on: {repair.out} {repair.err} {office.last_words()}"
    id = office.insist(recipient, b"after the repair")
    if not within(lambda: id in recipient.drain(), 120):
        return f"new mail does not arrive: {office.fate(id)}"


run(test)
