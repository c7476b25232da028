"""A program sends 40 tables of figures, 10 MB in all. A word near the end of an older letter, and of a newer one, must
still be found. --control: spaces stand between the figures, and not commas.
"""

import random

from rig.mail import deliver, items
from rig.network import Network
from rig.verdict import CONTROL, run, say, until

TABLES = 40


def table():
    rows = ((" " if CONTROL else ",").join(random.choices("0123456789", k=100)) for _ in range(1250))
    return "\n".join(rows).encode()


def test():
    net = Network(2, 48)
    net.ready()
    field, hq = net.offices

    def write(word):
        deliver(field, hq, f"{'All is quiet here. ' * 20}We fear {word}.".encode())

    def finds(word):
        until(lambda: hq.get("/v1/mail?folder=inbox", timeout=120).get("indexing") is False, 400, "still indexing")
        return items(hq, "inbox", f"&search={word}")

    write("cholera")
    for _ in range(TABLES):
        field.send(hq, table(), Content_Type="text/csv")
    until(lambda: len(hq.inbox()) == TABLES + 1, 180, "not delivered")
    say("delivered")
    missed = [] if finds("cholera") else ["older"]
    say("indexed, in", hq.memory_mb("VmRSS"), "MB")
    write("measles")
    missed += [] if finds("measles") else ["newer"]
    if missed:
        return f"search misses a word of the {' and the '.join(missed)} letter"


run(test)
