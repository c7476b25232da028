"""While an office runs, a sector of its history cannot be read for a while, and a page of an index of that goes bad. A
list may fail in the first case, and must leave out no sound mail in either. --control: nothing goes wrong.
"""

import json

from rig.disks import bad_sector, root_page, zero_database
from rig.history import office_with_history
from rig.verdict import CONTROL, need, run

LISTS = ["/v1/messages?limit=1000", "/v1/messages?limit=200&order=newest", "/v1/messages?limit=200&to=office-2"]
LISTS += ["/v1/messages?limit=1000&to=office-2&order=newest"]


def test():
    a = office_with_history(is_damaged=False)
    history, index = (root_page(a, tree) for tree in ("history", "history_index"))

    def lists():
        answers = [a.call("GET", path) for path in LISTS]
        return [[it["id"] for it in json.loads(body)["messages"]] if code == 200 else code for code, body in answers]

    def describe(found):
        return [len(it) if isinstance(it, list) else f"status {it}" for it in found]

    a.start()
    whole = lists()
    need(describe(whole) == [301, 200, 200, 301], f"the sound lists have {describe(whole)}")
    a.stop()
    env, is_unreadable = bad_sector(a, history // 4096 * 4096, "store.db")
    a.start(**env)
    if not CONTROL:
        is_unreadable.touch()
    found = lists()
    need(CONTROL or found != whole, "no list met the sector")
    if any(it not in (sound, 500) for it, sound in zip(found, whole, strict=True)):
        return f"for a read error that passes, the lists have {describe(found)}"
    is_unreadable.unlink(missing_ok=True)
    if (found := lists()) != whole:
        return f"once the read error has passed, the lists have {describe(found)}"
    a.restart()
    if not CONTROL:
        zero_database(a, index, 512)
    if (found := lists()) != whole:
        return f"with a bad page of an index, the lists have {describe(found)}"


run(test)
