"""docs/store.md, "Damage": no bad block of a log loses anything.

Trigger: one bit flips in the header of `store.db-wal` while the office runs. It is then stopped cleanly. It must start,
and all accepted mail must arrive. --control: it is stopped first, and the same bit flips then.
"""

import time

from rig.disks import flip
from rig.keeping import starts
from rig.network import Network
from rig.verdict import CONTROL, need, run, say, within

SALT_AT = 21


def test():
    a, b = Network(2, 48).offices
    b.greet(a)
    b.stop()
    ids, since_checkpoint = [], 0
    # Three sends are then only in the log, and the stop comes before the next checkpoint.
    while since_checkpoint != 3 or len(ids) < 12:
        before = (a.data / "store.db").stat().st_mtime_ns
        ids.append(a.send(b, b"note %d" % len(ids)))
        time.sleep(0.2)
        since_checkpoint = since_checkpoint + 1 if (a.data / "store.db").stat().st_mtime_ns == before else 0
        need(len(ids) < 100, "the checkpoints have no rhythm")
    if CONTROL:
        a.stop()
    flip(a, SALT_AT, "store.db-wal")
    a.stop()

    refusal = None
    if not starts(a):
        refusal = a.last_words().split("damaged: ")[-1]
        codes = [a.cli("repair", *flags, show=True).returncode for flags in ([], ["--lose-mail"])]
        if all(codes):
            (a.data / "commits").unlink()
        need(starts(a), "it does not start even without `commits`")
        refusal += f"; `repair` exits {codes[0]}, and with --lose-mail {codes[1]}"
    b.start()
    got = []
    within(lambda: got.extend(b.drain()) or len(got) >= len(ids), 30, 0.2)
    unknown = sum(a.call("GET", f"/v1/messages/{id}")[0] == 404 for id in ids)
    say(len(got), "of", len(ids), "arrive")
    if refusal:
        return (
            f"it refuses to start: {refusal}. Then {unknown} of {len(ids)} accepted messages are unknown, and "
            f"{len(got)} arrive"
        )
    if got != ids:
        return f"{len(got)} of {len(ids)} arrive"


run(test)
