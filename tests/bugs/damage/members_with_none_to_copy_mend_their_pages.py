"""Three stopped members each lose a page of the inbox. Later one is down for good, and another loses a page of keys
while it runs. Each time the office must go on by itself, with all its mail. --control: no page is lost.
"""

from rig.disks import PAGE, root_page, zero_database
from rig.group import Group
from rig.verdict import CONTROL, need, run, within


def office_with_a_note():
    net = Group()
    net.ready()
    net.offices[1].await_state(note := net.offices[1].insist(net.members[0], b"note"), "delivered")
    net.healthy()
    return net, note


def goes_on(member, note, word):
    def has_mail():
        return member.try_send("office-2", word) and member.call("GET", f"/v1/inbox/{note}") == (200, b"note")

    return within(has_mail, 90, 0.5)


def spoil(member, at):
    if not CONTROL:
        zero_database(member, at, PAGE)


def test():
    net, note = office_with_a_note()
    for member in net.members:
        member.stop()
    for member in net.members:
        spoil(member, root_page(member, "inbox"))
        member.launch()
    if not all(goes_on(member, note, b"all") for member in net.members):
        return "three members with one bad page each stay stopped"
    net.healthy()
    sound, damaged, absent = net.members
    damaged.stop()
    at = root_page(damaged, "keys_by_prefix")
    damaged.launch()
    net.healthy()
    absent.kill()
    spoil(damaged, at)
    if not all(goes_on(member, note, b"two") for member in (sound, damaged)):
        return "one bad page stops an office whose third member is down"
    need(CONTROL or damaged.said("stops applying"), "it met no damage")


run(test)
