"""docs/promises.md: after both logs are lost, "`repair --lose-mail` goes on without those writes". docs/store.md: if
`repair` would lose mail, "it counts that".

Trigger: an older draft gets one more letter. The office is killed within 5 s, loses its log and is repaired. Either
version must then be there, or `repair` must count the draft. --control: the log is kept.
"""

from rig import mail
from rig.keeping import empty_logs
from rig.network import Network
from rig.verdict import CONTROL, need, run, until

TEXT = "A long report, which was saved long ago."


def test():
    a, b = Network(2, 48).offices
    a.ready()
    id = mail.draft(a, [b], TEXT)
    # A stop empties the log.
    a.restart()
    sealed = (a.data / "bodies").read_bytes().strip(b"\0")[:32]
    first, second = ({"editor": "e", "count": count} for count in (1, 2))
    letter = mail.letter(to=[b.name], subject="Report", text=TEXT + "!")
    a.json("PUT", f"/v1/mail/{id}", {"letter": letter, "version": second, "based_on": first})
    until(lambda: sealed not in (a.data / "bodies").read_bytes(), 30, "the first version is not erased")
    a.kill()
    if not CONTROL:
        empty_logs(a)
    repair = a.cli("repair", "--lose-mail", show=True)
    need(repair.returncode == 0 and (CONTROL or "are lost" in repair.out), "no write was lost, or the repair failed")
    a.start()
    if (status := a.call("GET", f"/v1/mail/{id}")[0]) != 200 and " 1 drafts" not in repair.out:
        return f"the whole draft is gone, and `repair` counted none: it gives {status}"


run(test)
