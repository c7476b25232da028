"""A program collects one message of a large inbox, and the staff page's next answer comes before the search for it has
ended. The program then collects all. The next complete answer must count none as unread.

--control: the program collects all at once.
"""

from rig.network import Network
from rig.verdict import CONTROL, run, until


def test():
    net = Network(2, 48)
    net.ready()
    field, hq = net.offices

    def complete_answer():
        answer = hq.json("GET", "/v1/mail?folder=inbox", timeout=120)
        return not answer["indexing"] and answer

    ids = [id for _ in range(200) for id in field.batch(hq, [({}, b"note")] * 200)]
    until(lambda: (complete_answer() or {}).get("unread") == len(ids), 240, "the mail was not indexed")
    if not CONTROL:
        hq.collect(ids.pop(0))
        until(complete_answer, 120, "no complete answer came")
    for first in range(0, len(ids), 10_000):
        hq.json("POST", "/v1/collect", {"ids": ids[first : first + 10_000]}, timeout=120)
    if unread := until(complete_answer, 120, "no complete answer came")["unread"]:
        return f"an empty inbox has unread mail: {unread}"


run(test)
