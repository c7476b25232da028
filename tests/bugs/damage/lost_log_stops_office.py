"""A killed office of one machine loses both its logs, which had the only record of an accepted message. It could
neither deliver nor report that one, so a start and `repair` must refuse, and say how to go on. After `repair
--lose-mail` it must read as lost. The earlier mail must arrive, and so must a repeat of the lost send, once. An office
that has been stopped must lose nothing with its log.

--control: the log is kept.
"""

from rig.keeping import LOGS, empty_logs, starts
from rig.network import Network
from rig.verdict import CONTROL, run, within


def wrong_refusal(office):
    before = [(office.data / name).read_bytes() for name in ("store.db", "bodies")]
    office.launch()
    if not within(office.is_dead, 60) or not office.said("run `splitmesh repair`"):
        return f"the start does not refuse and name the way on: {office.last_words()}"
    if "add `--lose-mail`" not in office.cli("repair", show=True).err:
        return "`repair` passes over lost commits unasked"
    if before != [(office.data / name).read_bytes() for name in ("store.db", "bodies")]:
        return "a refusal has changed the store"


def delete_logs(office):
    for name in LOGS:
        (office.data / name).unlink()


def test():
    net = Network(3, 48)
    net.ready()
    recipient, *senders = net.offices
    for sender, lose in zip(senders, [delete_logs, empty_logs], strict=True):
        recipient.stop()
        sender.insist(recipient, b"earlier")
        sender.restart()
        later = sender.insist(recipient, b"later")
        sender.kill()
        if not CONTROL:
            lose(sender)
            if wrong := wrong_refusal(sender):
                return wrong
            if "Gave up 1 sent" not in sender.cli("repair", "--lose-mail", show=True).out:
                return "`repair --lose-mail` does not count the lost message and go on"
        sender.start()
        if (status := sender.call("GET", f"/v1/messages/{later}")[0]) != (200 if CONTROL else 500):
            return f"the last message gives {status}"
        ids = [sender.insist(recipient, body) for body in (b"earlier", b"later", b"last")]
        sender.stop()
        if not CONTROL:
            lose(sender)
        if not starts(sender):
            return f"a log that held nothing new is missed: {sender.last_words()}"
        recipient.start()
        if (got := recipient.take(3, 120)) != list(zip(ids, (b"earlier", b"later", b"last"), strict=True)):
            return f"the recipient read {got}"


run(test)
