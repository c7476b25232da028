"""A disk confirms writes to the pages of `store.db` that have the idempotency keys, and drops them. Then the power
fails, or `versions` is lost. The office may refuse, but must not take a repeated send for a new one.

--control: no write is dropped.
"""

from rig.disks import PAGE
from rig.keeping import query, starts
from rig.network import Network
from rig.power import Disk
from rig.verdict import CONTROL, need, run, say


def goes_back(office, away, loses_versions):
    for n in range(20):
        office.insist(away, b"earlier %d" % n)
    office.stop()
    old, disk = (office.data / "store.db").read_bytes(), Disk(office.data)
    pages = [page for (page,) in query(office, "SELECT pageno FROM dbstat WHERE name IN ('keys', 'keys_by_prefix')")]
    office.start(**disk.env())
    sent = {body: office.insist(away, body) for body in (b"later %d" % n for n in range(20))}
    # These commits change no key, so the logs lose their copies of those pages.
    for n in range(30):
        office.send(away, b"with no key %d" % n)
    office.kill()
    if loses_versions:
        (office.data / "versions").unlink()
    else:
        disk.cut(names=True)
    need(len(pages) >= 2, "one page is mended by other means")
    with (office.data / "store.db").open("r+b") as file:
        for at in [] if CONTROL else [(page - 1) * PAGE for page in pages]:
            file.seek(at)
            file.write(old[at : at + PAGE])
    if starts(office):
        again = sum(office.try_send(away, body) not in (id, None) for body, id in sent.items())
        return again and f"it starts, and takes {again} of {len(sent)} repeated sends for new ones"
    say("it refuses:", office.last_words())
    if CONTROL or not loses_versions or "lack confirmed writes" not in office.last_words():
        return f"it does not start: {office.last_words()}"
    if (repair := office.cli("repair", "--lose-mail", show=True)).returncode or not starts(office):
        return f"there is no way on: {repair.err} {office.last_words()}"


def test():
    away, *offices = Network(3, 48).offices
    away.stop()
    wrong = {how: goes_back(it, away, how == "versions") for it, how in zip(offices, ["cut", "versions"], strict=True)}
    return any(wrong.values()) and str(wrong)


run(test)
