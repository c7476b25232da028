"""A member whose history has forked from the others' exits, and says: "they go on with the mail that they have".

Two of three members go back to snapshots from which the third's history has forked. The third is running when they
start.

--control: the third goes back too.
"""

import os
import shutil
import time

from rig.disks import copy_folder
from rig.group import Group
from rig.replicas import all_serve, one_line
from rig.verdict import CONTROL, need, run, until, within


def restart(members, meanwhile):
    for member in members:
        member.kill()
    for member in members:
        member.lose_memory()
        meanwhile(member.dir)
    for member in members:
        member.launch()


def fork(folder):
    os.rename(folder, f"{folder}.snapshot")
    os.rename(f"{folder}.earlier", folder)


def go_back(folder):
    shutil.rmtree(folder)
    os.rename(f"{folder}.snapshot", folder)


def test():
    net = Group()
    hub, away = net.offices
    *others, third = net.members
    net.healthy()
    away.stop()
    for meanwhile in lambda folder: copy_folder(folder, f"{folder}.earlier"), fork:
        restart(net.members, meanwhile)
        all_serve(net)
        hub.insist(away, os.urandom(16))
        time.sleep(1)
    for member in others:
        member.kill()
    restart([third], go_back if CONTROL else lambda _: None)
    time.sleep(5)  # A start waits 3.6 s for calls.
    restart(others, go_back)
    until(lambda: third.is_dead() or hub.serves(), 60, "the third does not exit")
    if not within(hub.serves, 30):
        need("they go on" in third.last_words(), third.last_words())
        return f"it has exited, and the others wait for it: {one_line(hub.cli('member list').out)}"


run(test)
