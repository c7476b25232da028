"""docs/store.md, "What is erased, and when": the staff page's copy of a letter is kept, with its files, "until it is
removed there".

Trigger: plain use. A draft has attached files of 20 bytes, such as codes. It is removed and erased. No file of `data`
may then have the sealed bytes that held them. --control: the files have 200 bytes.
"""

import os
import time

from rig import mail
from rig.keeping import query, still_on_disk
from rig.network import Network
from rig.verdict import CONTROL, need, run, say

SIZE = 200 if CONTROL else 20


def test():
    a, b = Network(2, 48).offices
    b.greet(a)
    for _ in range(60):
        mail.draft(a, [b], "an older draft, which stays")
    id, files = os.urandom(16).hex(), [os.urandom(16).hex() for _ in range(5)]
    entries = [{"id": file, "name": "code.txt", "type": None, "bytes": SIZE} for file in files]
    version = {"editor": "e", "count": 1}
    words = mail.letter(to=[b.name], subject="The safe", text="See the files", files=entries)
    a.json("PUT", f"/v1/mail/{id}", {"letter": words, "version": version, "based_on": None})
    a.stop()
    before, bodies = set(query(a, "SELECT row FROM documents")), (a.data / "bodies").read_bytes()
    a.start()
    for file in files:
        a.json("PUT", f"/v1/mail/{id}/files/{file}/0", os.urandom(SIZE // 2).hex().encode())
    a.stop()
    # A file lies in `bodies` if that has changed, and otherwise in its row.
    now = (a.data / "bodies").read_bytes()
    blocks = [now[at : at + SIZE] for at in range(0, len(now), 4096) if now[at : at + 4096] != bodies[at : at + 4096]]
    rows = [row for (row,) in set(query(a, "SELECT row FROM documents")) - before]
    sealed = [block for block in blocks if any(block)] or rows
    places = len(files) if sealed is rows else 2 * len(files)  # The parity of so short a file is a copy of it.
    need(len(sealed) == places, f"{len(sealed)} places hold the {len(files)} files")

    a.start()
    a.json("PATCH", "/v1/mail", {"ids": [id], "removed": True, "seen": {id: {"draft": version}}})
    a.json("DELETE", f"/v1/mail/{id}", {"draft": version, "removed": True})
    need(a.call("GET", f"/v1/mail/{id}")[0] == 404, "the draft is not erased")
    a.ready()
    for _ in range(40):
        a.send(b, b"more mail, so that the log is written over")
    time.sleep(5)
    a.restart()
    time.sleep(3)
    a.stop()
    left = still_on_disk(a, sealed)
    say(left)
    if left:
        return f"of the erased letter's {len(files)} files, the disk still has {left}"


run(test)
