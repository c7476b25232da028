"""docs/applications.md: "Each file appears whole and once." src/folder/job.rs: "A power cut must not put a file that
has been sent back in `out`."

The drop folder lies on ext4 with no journal. Its writer syncs the file and its name. The power goes just after the file
has moved to `sent`: the disk's image is copied as it is, checked and mounted. Control: the file system has a journal.
"""

import shutil
import subprocess
import time

from rig.connectors import out_folder, start_folder
from rig.network import Network
from rig.verdict import CONTROL, run, until


def mount(image, folder):
    folder.mkdir()
    subprocess.run(["mount", "-o", "loop", image, folder], check=True)
    return folder


def test():
    net = Network(2, 48)
    net.ready()
    (field, hq), image, later = net.offices, net.home / "before.img", net.home / "after.img"
    journal = "has_journal" if CONTROL else "^has_journal"
    subprocess.run(["mkfs.ext4", "-q", "-b4096", "-O", journal, image, "64M"], check=True, capture_output=True)
    folder = mount(image, net.home / "before")
    (out_folder(folder, hq) / "payment.csv").write_text("pay 100")
    process = start_folder(field, folder)
    until((folder / ".arriving").exists, 60, "the folder does not start")
    subprocess.run(["sync", "--file-system", folder], check=True)
    until((folder / "sent" / "payment.csv").exists, 60, "the file is not sent")
    time.sleep(1)
    process.kill()
    shutil.copyfile(image, later)

    subprocess.run(["e2fsck", "-fy", later], capture_output=True)
    folder = mount(later, net.home / "after")
    found = [str(path.relative_to(folder)) for path in folder.rglob("payment*")]
    start_folder(field, folder)
    if (got := [body for _, body in hq.take(2, 15)]) != [b"pay 100"]:
        return f"after the cut the folder had {found}, and headquarters got {got}"


run(test)
