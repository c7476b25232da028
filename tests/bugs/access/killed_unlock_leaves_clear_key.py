"""A `key unlock` that is cut off leaves the key in the clear in a hidden file. `doctor` says that the key is locked,
and a later `key lock` says so too, but the folder alone opens the mail. --control: the unlock is not cut off.
"""

import json
import shutil
import subprocess

from rig.disks import faulty
from rig.network import Network
from rig.program import cli, must
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(offices=2)
    office, other = net.offices
    other.ready()
    id = other.send(office, b"the convoy leaves at dawn")
    until(lambda: other.state(id) == "delivered", 30, "no mail")
    office.stop()
    stick = net.home / "stick"
    stick.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", stick], check=True)
    for name in ("first", "second"):
        (stick / name).write_text(f"the {name} secret on the stick")
    must("key", "lock", "--dir", office.dir, "--key-file", stick / "first")
    print(
        "key unlock:",
        cli(
            "key",
            "unlock",
            "--dir",
            office.dir,
            **({} if CONTROL else faulty(office.dir, at=1, kind="kill", only="sync")),
        ).returncode,
    )
    print(must("key", "lock", "--dir", office.dir, "--key-file", stick / "second"))
    office.start()
    print(
        next(
            it
            for it in json.loads(cli("doctor", "--json", "--dir", office.dir).stdout)["findings"]
            if it["check"] == "at rest"
        )
    )
    office.stop()
    subprocess.run(["umount", stick], check=True)
    for path in [it for it in office.dir.iterdir() if it.is_file() and it.stat().st_size < 1000]:
        seized = office.at(net.home / f"seized{path.name}")
        shutil.copytree(office.dir, seized.dir)
        shutil.copy(path, seized.dir / "identity.key")
        process = seized.launch()
        within(lambda: process.poll() is not None or seized.serves(), 10)
        if (got := seized.call("GET", f"/v1/inbox/{id}"))[0] == 200:
            return f"without the secret, {path.name} in the locked folder opens its mail: {got[1]!r}"


run(test)
