"""A disk drops the content and the count of an office's last commit, which was confirmed. That leaves the files of an
innocent power cut, so the start undoes it. Delivered mail must come again, and accepted mail must be named in the log.

--control: the count stays, so the accepted message must fail as `corrupt`.
"""

from signal import SIGCONT, SIGSTOP

from rig.network import Network
from rig.verdict import CONTROL, run, within


def drop_last_writes(office, confirm):
    """Gives what `confirm` does. It starts afresh, so that no checkpoint is due."""
    office.restart()
    before = {name: (office.data / name).read_bytes() for name in ["bodies"] + ([] if CONTROL else ["commits"])}
    id = confirm()
    office.kill()
    for name, content in before.items():
        (office.data / name).write_bytes(content)
    office.start()
    return id


def test():
    net = Network(2, 48)
    sender, recipient = net.offices
    recipient.greet(sender)

    def deliver():
        id = sender.insist(recipient, b"delivered" * 5000)
        sender.await_state(id, "delivered")
        return id

    id = drop_last_writes(recipient, deliver)
    if recipient.take(1, 60) != [(id, b"delivered" * 5000)]:
        return "delivered mail does not come again"
    sender.await_state(id, "collected")

    # With no link it keys nothing, so the commit that accepts is its last.
    net.signal_relays(SIGSTOP)
    id = drop_last_writes(sender, lambda: sender.insist(recipient, b"accepted" * 5000))
    net.signal_relays(SIGCONT)
    if not within(lambda: id in sender.logged(), 60 if sender.state(id) else 1):
        return f"accepted mail is lost, and nothing names it: it reads {sender.fate(id)}"


run(test)
