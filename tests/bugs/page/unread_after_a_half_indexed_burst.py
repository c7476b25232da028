"""The staff page asks for a list during a burst, and the answer is still `indexing`. A program then collects all mail.
The next complete answer must count none as unread.

--control: the page has had a complete answer before the mail is collected.
"""

import os

from rig.network import Network
from rig.verdict import CONTROL, run, until


def test():
    net = Network(2, 48)
    net.ready()
    field, hq = net.offices

    def complete_answer():
        answer = hq.json("GET", "/v1/mail?folder=inbox", timeout=120)
        return not answer["indexing"] and answer

    until(complete_answer, 120, "an empty index was not finished")
    batches, ids = 15, []
    # A faster machine needs a larger burst.
    while not ids or complete_answer():
        for _ in range(batches):
            ids += field.batch(hq, [({"Content-Type": "text/plain"}, os.urandom(1600).hex(" ", 4).encode())] * 200)
        until(lambda: len(hq.inbox("?limit=10000")) == len(ids), 240, "the burst did not arrive", 0.5)
        batches *= 2
    if CONTROL:
        until(complete_answer, 120, "the index was not finished")
    hq.json("POST", "/v1/collect", {"ids": ids}, timeout=120)
    if unread := until(complete_answer, 120, "no complete answer came")["unread"]:
        return f"an empty inbox has unread mail: {unread}"


run(test)
