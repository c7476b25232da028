"""The power fails while the key of an accepted message is synced, after the flush that names it. `commits` is then
lost, emptied or old, so it cannot show that this commit was never confirmed, and the torn key stays. The message must
arrive all the same.

--control: `commits` stays.
"""

from rig.keeping import starts
from rig.network import Network
from rig.power import cut_in_sync_of_content
from rig.verdict import CONTROL, run


def test():
    net = Network(6, 48)
    net.ready()
    for fault, sender, recipient in zip(["lost", "emptied", "old"], net.offices[::2], net.offices[1::2], strict=True):
        count, body = sender.data / "commits", fault.encode() * 9000
        old = count.read_bytes()
        cut_in_sync_of_content(sender, 2, sender, recipient, body)
        if not CONTROL:
            count.unlink() if fault == "lost" else count.write_bytes(old if fault == "old" else b"")
        if not starts(sender):
            return f"with `commits` {fault}, it does not start: {sender.last_words()}"
        id = sender.insist(recipient, body)
        if recipient.take(1, 60) != [(id, body)]:
            return f"with `commits` {fault}, the accepted message does not arrive: it is {sender.fate(id)}"


run(test)
