"""A letter waits for an office that is off. The sector with the record of its sending cannot be read for a while.
Cancel answers "all of it has been delivered", erasing the letter succeeds, and it then arrives. Control: the sector
stays readable.
"""

import time

from rig.disks import bad_sector
from rig.mail import draft, items, send_draft
from rig.network import Network
from rig.verdict import CONTROL, need, run, say, within


def test():
    a, b = Network(2, 48).offices
    b.stop()
    id = draft(a, [b], "Names of informants")
    drafted = (a.data / "bodies").read_bytes()
    need(send_draft(a, id)[0] == 204, "not sent")
    time.sleep(3)
    a.stop()
    now = (a.data / "bodies").read_bytes()
    new = [at for at in range(0, len(now), 4096) if any(now[at : at + 64]) and not any(drafted[at : at + 64])]
    say("blocks that the sending wrote:", new)
    # The record is rewritten once the letter's message is stored.
    for at in new[::-1]:
        env, is_bad = bad_sector(a, at)
        a.start(**env)
        items(a, "sent")
        CONTROL or is_bad.touch()
        is_hit = CONTROL or within(
            lambda: (
                b'"recipients"' not in (it := a.call("GET", f"/v1/mail/{id}"))[1]
                and it[0] != 200
                or b'"damaged":true' in it[1]
            ),
            3,
            1,
        )
        if is_hit:
            break
        is_bad.unlink()
        a.stop()
    need(is_hit, "the record was not found")
    for _ in range(0 if CONTROL else 7):
        a.call("GET", f"/v1/mail/{id}")
        time.sleep(2)
    say(a.call("GET", f"/v1/mail/{id}"))
    cancel = a.call("POST", f"/v1/mail/{id}/cancel")
    erase = a.call("DELETE", f"/v1/mail/{id}", b"{}")
    is_bad.unlink(missing_ok=True)
    say("cancel:", cancel, "erase:", erase, [it["state"] for it in a.get("/v1/messages")["messages"]])
    b.start()
    arrived = within(lambda: b.inbox(), 25, 0.5)
    if arrived and (cancel[0] in (204, 409) or erase[0] == 204):
        return f"the letter was undelivered, cancel gave {cancel}, erase gave {erase[0]}, and it arrived afterwards"


run(test)
