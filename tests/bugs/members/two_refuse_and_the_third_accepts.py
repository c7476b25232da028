"""Two of three members have the same bad page, which a keyed send reaches while the third is paused. Whatever they
accept next must outlast the loss of one of the two. --control: no bad page.
"""

import json
from signal import SIGCONT, SIGSTOP

from rig.disks import root_page, zero_database
from rig.group import Group
from rig.office import digest
from rig.verdict import CONTROL, need, run, say, until, within


def test():
    net = Group()
    (lost, bad, sound), away = net.members, net.offices[1]
    away.stop()
    for member in net.members:
        member.stop()
    for member in [] if CONTROL else [lost, bad]:
        zero_database(member, root_page(member, "keys_by_prefix"), 1024)
    for member in net.members:
        member.launch()
    net.healthy()
    sound.signal(SIGSTOP)
    until(lambda: bad.call("POST", f"/v1/messages?to={away}", b"first")[0] == 202, 30, "two did not go on")
    copies = lost.said("taking a snapshot")
    bad.send_unchecked(away, b"refused")
    need(CONTROL or within(lambda: lost.said("stops applying"), 30), "the send did not reach the page")
    within(lambda: CONTROL or lost.said("taking a snapshot") > copies and bad.serves(), 30)
    status, answer = bad.call("POST", f"/v1/messages?to={away}", b"pay Ann")
    sent = {json.loads(answer)["id"]: digest(b"pay Ann")} if status == 202 else {}
    say("accepted:", sent)
    lost.kill()
    sound.signal(SIGCONT)
    net.members.remove(lost)
    new = bad.at(net.home / "new", "127.0.0.1:8000")
    replace = ["member replace", "1", "--out", new.dir, "--api", new.address, "--lose-mail"]
    until(lambda: bad.cli(*replace, timeout=200).returncode == 0, 120, "the lost member was not replaced")
    if not within(lambda: bad.serves() and sound.serves(), 60):
        return f"the office does not go on: {bad.last_words()}"
    sent[bad.insist(away, b"pay Bob")] = digest(b"pay Bob")
    if wrong := net.deliver(away, sent, 30):
        return f"an accepted message's id now names another, or nothing: {wrong}"


run(test)
