"""The page is opened while the record of a letter's sending cannot be read. The error passes, and the letter's
message must be its own again, or its failure would be counted as a program's.

--control: the record stays readable.
"""

from rig.disks import flip
from rig.mail import draft, items, send_draft
from rig.network import Network
from rig.verdict import CONTROL, need, run, within


def test():
    a, b = Network(2, 12).offices
    id = draft(a, [b], "words")
    need(send_draft(a, id)[0] == 204, "not sent")
    a.stop()
    bodies = (a.data / "bodies").read_bytes()
    for at in [at for at in range(0, len(bodies) - 4096, 4096) if any(bodies[at : at + 64])][::-1]:
        a.start()
        CONTROL or flip(a, at + 20)
        is_hit = CONTROL or any(it.get("damaged") for it in items(a, "sent"))
        CONTROL or flip(a, at + 20)
        if is_hit:
            break
        a.stop()
    need(is_hit, "the record was not found")

    def listed():
        return [it["id"] for it in items(a, "sent")]

    if not within(lambda: listed() == [id], 20):
        return f"one letter was sent, and Sent has {listed()}"


run(test)
