"""docs/page.md: "A file takes disk twice until it is picked up", however many offices get it.

With 500 MiB free, a bulletin to 24 offices has files of 7 and 6 MiB. --control: each file has a bulletin of its own.
"""

import os

from rig.disks import own_disk
from rig.mail import draft, send_draft
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run


def test():
    hq, *field = Network(25, 48).offices
    for office in field:
        office.stop()
    own_disk(hq, 500)
    files = [os.urandom(7 * MIB), os.urandom(6 * MIB)]
    for attached in [files[:1], files[1:]] if CONTROL else [files]:
        status, answer = send_draft(hq, draft(hq, field, "The new maps.", attached, bulletin=True))
        if b"disk_full" in answer:
            return "with 500 MiB free, a bulletin of 13 MiB is refused for lack of disk"
        need(status == 204, f"Send gets {status}")


run(test)
