# Expected to fail: the staff page's inbox answers 503
"""The member that keeps the staff page's mail has yet to fetch the old history. The inbox needs none of it, so staff
must be able to read new mail. --control: it has the history.
"""

from rig.old_history import two_lack_history
from rig.verdict import run, until, within

INBOX = "/v1/mail?folder=inbox"


def test():
    net, _ = two_lack_history()
    member = net.members[1]
    net.offices[1].insist(member, b"new")
    until(member.inbox, 120, "the mail does not arrive")
    if not within(lambda: any(it.get(INBOX) for it in net.members[1:]), 20):
        status, answer = member.call("GET", INBOX)
        return f"the staff page's inbox answers {status}: {answer}"


run(test)
