"""docs/applications.md, of out/OFFICE: "They go oldest first."

On ext4, an exporter drops 8,000 numbered files one after another, and the folder starts when 4,000 are there. Each is
closed before the next begins. Only a file with a later time counts as newer. Control: it starts once all are there.
"""

import os
import subprocess

from rig.connectors import out_folder, start_folder
from rig.network import Network
from rig.verdict import CONTROL, need, run, say, until

FILES = 8000


def ext4(folder):
    folder.mkdir()
    subprocess.run(["mkfs.ext4", "-q", "-N", "40000", f"{folder}.img", "256M"], check=True, capture_output=True)
    subprocess.run(["mount", "-o", "loop", f"{folder}.img", folder], check=True)
    return folder


def test():
    net = Network(2, 48)
    net.ready()
    (field, hq), folder = net.offices, ext4(net.home / "drop")
    out, times = out_folder(folder, hq), []
    for number in range(FILES):
        if number == FILES // 2 and not CONTROL:
            start_folder(field, folder)
        with open(out / f"submission-{number:05}-{os.urandom(16).hex()}.xml", "wb", buffering=0) as file:
            os.fstat(file.fileno())  # Newer kernels then give it a fine time.
            file.write(b"<form/>")
            times.append(os.fstat(file.fileno()).st_mtime_ns)
    if CONTROL:
        start_folder(field, folder)
    until(lambda: hq.metric("inbox_messages") == len(times), 400, "not all arrive", 1)
    got = [int(entry["filename"].split("-")[1]) for entry in hq.inbox()]
    need(sorted(got) == list(range(len(times))), "other files have arrived")
    late = [(before, after) for before, after in zip(got, got[1:], strict=False) if times[after] < times[before]]
    say(len(set(times)), "different times")
    if late:
        return f"{len(late)} times a newer file went before an older, as (newer, older): {late[:5]}"


run(test)
