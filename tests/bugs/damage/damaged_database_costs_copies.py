"""One of three members is gone for good, and another starts on a database that is too damaged to open. Its file of
bodies is sound. The operator only replaces the first. --control: nothing is damaged.
"""

import os
from signal import SIGCONT, SIGSTOP

from rig.disks import root_page, zero_database
from rig.group import Group
from rig.office import digest
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Group()
    (sound, bad, dead), away = net.members, net.offices[1]
    away.stop()
    net.healthy()
    sound.signal(SIGSTOP)  # So that the copies lie at the other two.
    sent = {bad.insist(away, body): digest(body) for body in (os.urandom(20_000) for _ in range(10))}
    sound.signal(SIGCONT)
    until(lambda: all(map(sound.state, sent)), 60, "the paused member did not catch up")
    dead.kill()
    bad.stop()
    if not CONTROL:
        zero_database(bad, root_page(bad, "inbox"), 1024)
    bad.launch()
    net.members.remove(dead)
    new = sound.at(net.home / "new", "127.0.0.1:8000")
    replace = ["member replace", "3", "--out", new.dir, "--api", new.address]
    if not within(lambda: sound.cli(*replace, timeout=200).returncode == 0, 90, 1):
        sound.cli(*replace, "--lose-mail", timeout=200)
    until(sound.serves, 60, "the office does not serve")
    need(CONTROL or bad.said("database is damaged"), "it met no damage")
    if lost := net.deliver(away, sent, 30):
        return f"mail was lost that a sound file still had: {lost}"


run(test)
