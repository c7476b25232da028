"""The member that keeps the staff page's mail has yet to fetch the old history. The inbox and the drafts need none of
it, so staff must be able to read new mail, and to see that new mail has failed. No list may leave old mail out, and
all of that must show once it has come. --control: it has the history.
"""

from rig.old_history import two_lack_history
from rig.verdict import CONTROL, need, run, until, within

INBOX, DRAFTS, SENT = (f"/v1/mail?folder={name}" for name in ("inbox", "drafts", "sent"))
LETTER = "a" * 32


def send_letter(first, field):
    first.draft(field, LETTER, "old")
    first.json("POST", f"/v1/mail/{LETTER}/send", {"editor": "e", "count": 1})
    need(field.take(1, 120), "the letter does not arrive")


def test():
    net, old = two_lack_history(send_letter)
    member, field = net.members[1], net.offices[1]
    new = field.insist(member, b"new")
    until(member.inbox, 120, "the mail does not arrive")
    if not within(lambda: any(it.get(INBOX) for it in net.members[1:]), 20):
        status, answer = member.call("GET", INBOX)
        return f"the staff page's inbox answers {status}: {answer}"
    if not within(lambda: member.get(f"/v1/mail/{new}").get("text") == "new", 60):
        return f"new mail does not open: {member.call('GET', f'/v1/mail/{new}')}"
    member.draft(field, "d" * 32, "unsent")
    if not within(lambda: member.get(DRAFTS).get("items"), 60):
        return f"the drafts answer {member.call('GET', DRAFTS)}"
    field.stop()
    probe = member.insist(field, b"probe")
    until(lambda: member.fate(probe)[1] == "recipient_unreachable", 90, "it is not missed", 0.5)
    member.await_state(member.insist(field, b"late", "&deadline_s=1"), "failed")
    if not within(lambda: member.get(INBOX).get("failed") == 1, 60):
        return "the page does not count a new failure"
    for path in [] if CONTROL else [SENT, f"/v1/mail/{LETTER}", f"/v1/mail/{old[0]}"]:
        if (answer := member.call("GET", path))[0] != 503:
            return f"without the history, {path} answers {answer}"
    net.members[0].launch()
    if not within(lambda: member.get(SENT) and member.get(f"/v1/mail/{old[0]}"), 120, 0.5):
        return f"with the history, old mail answers {member.call('GET', f'/v1/mail/{old[0]}')}"
    if not within(lambda: b'"collected"' in member.call("GET", f"/v1/mail/{LETTER}")[1], 60):
        return f"with the history, the old letter answers {member.call('GET', f'/v1/mail/{LETTER}')}"


run(test)
