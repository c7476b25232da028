"""docs/store.md, "Damage": `repair --lose-mail` gives up only what is lost.

An office has mail that is delivered, and mail that is queued, from three starts. Its inbox has mail from two starts of
its sender, of which it has collected some. All of its table `records` is lost beyond the parity. After the repair, all
mail must arrive once and in order, both ways, and read `collected`. --control: no page is lost.
"""

from rig.disks import PAGE, lose_parity, root_page, zero_database
from rig.network import Network
from rig.verdict import CONTROL, need, run, within


def test():
    a, b = Network(2, 48).offices
    b.greet(a)
    sent = {a: [], b: []}

    def send(sender, to, state=None):
        sent[sender] += [sender.send(to, b"note") for _ in range(3)]
        if state:
            sender.await_state(sent[sender][-1], state)

    send(b, a, "delivered")
    need(len(a.drain()) == 3, "nothing to collect")
    b.await_collected(sent[b])
    for _ in range(2):
        send(b, a, "delivered")
        b.restart()
    send(a, b, "delivered")
    b.stop()
    for _ in range(3):
        send(a, b)
        a.restart()
    a.stop()
    if not CONTROL:
        at = root_page(a, "records")
        lose_parity(a)
        zero_database(a, at, PAGE)
    if (repair := a.cli("repair", "--lose-mail", show=True)).returncode:
        return f"all mail is lost with one page: {repair.err}"
    a.start(), b.start()
    send(a, b), send(b, a)
    for sender, to, due in (a, b, sent[a]), (b, a, sent[b][3:]):
        got = [id for id, _ in to.take(len(due), 60) + to.take(1, 3)]
        if got != due:
            return f"{to} reads {got} of {due}: {sender.fates(due)}"
        if not within(lambda sender=sender, due=due: sender.fates(due) == {("collected", None): len(due)}, 60):
            return f"what {to} has collected reads {sender.fates(due)}"


run(test)
