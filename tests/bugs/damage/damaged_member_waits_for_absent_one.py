"""One of three members is down, and another has lost a page of its inbox. One sound database is no majority, so the
office must accept nothing until there is a second. That can be at once, if the damaged member asks for its copy before
the log has moved beyond what both had matched. Once the absent member is started, or replaced, all its mail must be
there.

--control: no page is lost, and two must serve.
"""

from rig.disks import lose_parity, root_page, zero_database
from rig.group import Group
from rig.office import digest
from rig.verdict import CONTROL, run, until, within


def what_is_wrong(replaces):
    net = Group()
    (sound, damaged, absent), other = net.members, net.offices[1]
    net.ready()
    other.await_state(note := other.insist(sound, b"note"), "delivered")
    other.stop()
    sent = {sound.insist(other, b"queued"): digest(b"queued")}
    net.healthy()
    absent.kill()
    sent[damaged.insist(other, b"by two")] = digest(b"by two")
    damaged.stop()
    if not CONTROL:
        lose_parity(damaged)
        zero_database(damaged, at := root_page(damaged, "inbox"), 1024)
    damaged.launch()
    if not CONTROL:
        until(lambda: damaged.said("database is damaged"), 60, "it met no damage")
        accepts = within(lambda: sound.call("POST", f"/v1/messages?to={other}", b"x", timeout=3)[0] == 202, 15, 1)
        if accepts and (damaged.data / "store.db").read_bytes()[at : at + 1024] == bytes(1024):
            return "mail is accepted on the word of one database"
        if replaces:
            net.add(sound, ("replace", "3"))
        else:
            absent.launch()
    if not within(lambda: damaged.call("GET", f"/v1/inbox/{note}", timeout=5) == (200, b"note"), 90, 0.5):
        return f"the office does not go on: {sound.cli('member list').out}"
    if lost := net.deliver(other, sent):
        return f"mail was lost: {lost}"
    net.down()


def test():
    for replaces in False, True:
        if wrong := what_is_wrong(replaces):
            return f"with the absent member {'replaced' if replaces else 'started'}, {wrong}"


run(test)
