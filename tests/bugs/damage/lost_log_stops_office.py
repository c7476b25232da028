"""A killed office of one machine loses `store.db-wal`, which had the only record of an accepted message. It could
neither deliver nor report that one, so a start and `repair` must refuse, and say how to go on. Once `commits` is
deleted, the earlier mail must arrive, and so must a repeat of the lost send, once.

--control: the log is kept.
"""

from rig.network import Network
from rig.verdict import CONTROL, run, within


def wrong_refusal(office):
    before = [(office.data / name).read_bytes() for name in ("store.db", "bodies")]
    office.launch()
    if not within(office.is_dead, 60) or not office.said("delete the file `commits`"):
        return f"the start does not refuse and name the way on: {office.last_words()}"
    if office.cli("repair", "--lose-mail", show=True).returncode == 0:
        return "`repair` passes over commits of which it knows nothing"
    if before != [(office.data / name).read_bytes() for name in ("store.db", "bodies")]:
        return "a refusal has changed the store"


def test():
    net = Network(3, 48)
    net.ready()
    recipient, *senders = net.offices
    for sender, lose in zip(senders, [lambda log: log.unlink(), lambda log: log.write_bytes(b"")], strict=True):
        recipient.stop()
        sender.insist(recipient, b"earlier")
        sender.restart()
        sender.insist(recipient, b"later")
        sender.kill()
        if not CONTROL:
            lose(sender.data / "store.db-wal")
            if wrong := wrong_refusal(sender):
                return wrong
            (sender.data / "commits").unlink()
        sender.start()
        ids = [sender.insist(recipient, body) for body in (b"earlier", b"later", b"last")]
        recipient.start()
        if (got := recipient.take(3, 120)) != list(zip(ids, (b"earlier", b"later", b"last"), strict=True)):
            return f"the recipient read {got}"


run(test)
