"""An office's `data` lies on ext4, with and without a journal, and loses power under load, time after time: the disk's
image is copied as it is, checked and mounted. The office must start unaided, and all accepted mail must arrive once.

--control: the image is synced first.
"""

import itertools
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

from rig.keeping import starts
from rig.network import Network
from rig.verdict import CONTROL, run, until


def system(*words):
    subprocess.run(words, check=True, capture_output=True)


def what_is_lost(office, away, journal):
    images = (office.dir.with_name(f"{journal}-{n}.img") for n in itertools.count())
    image, sent, numbers = next(images), {}, itertools.count()
    away.stop()
    office.stop()
    system("mkfs.ext4", "-q", "-b4096", "-O", journal, "-d", office.data, image, "64M")
    system("mount", "-o", "loop", image, office.data)
    office.start()

    def send():
        while id := office.try_send(away, body := b"note %d" % next(numbers)):
            sent[body] = id
        return body

    for cut in range(6):
        goal = len(sent) + 5 + 13 * cut
        with ThreadPoolExecutor() as pool:
            senders = [pool.submit(send) for _ in range(3)]
            until(lambda goal=goal: len(sent) >= goal or all(it.done() for it in senders), 120, "no mail", 0.002)
            office.kill()
        if CONTROL:
            system("sync", "--file-system", office.data)
        before, image = image, shutil.copyfile(image, next(images))
        system("umount", office.data)
        before.unlink()
        subprocess.run(["e2fsck", "-fy", image], capture_output=True)
        system("mount", "-o", "loop", image, office.data)
        if not starts(office):
            return f"after cut {cut + 1} it does not start: {office.last_words()}"
        if changed := sum(office.insist(away, body) != id for body, id in sent.items()):
            return f"after cut {cut + 1}, {changed} accepted messages are unknown"
        sent |= {it.result(): office.insist(away, it.result()) for it in senders}
    away.start()
    if sorted(got := away.take(len(sent), 120)) != sorted((id, body) for body, id in sent.items()):
        return f"the {len(got)} messages that came are not the {len(sent)} that were accepted"


def test():
    net = Network(3, 48)
    net.ready()
    away, *offices = net.offices
    for office, journal in zip(offices, ["has_journal", "^has_journal"], strict=True):
        if wrong := what_is_lost(office, away, journal):
            return f"with {journal}: {wrong}"


run(test)
