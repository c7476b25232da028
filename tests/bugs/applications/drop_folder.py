"""A drop folder sends only finished files, overwrites none, says why one failed, and moves each once across kills."""

import os
import subprocess

from rig.network import Network
from rig.office import MIB
from rig.program import spawn
from rig.verdict import run, until, within


def contents(folder):
    return sorted(path.read_bytes() for path in folder.glob("[!.]*"))


def main_cases(a, b, here, there):
    out, arrived = here / "out" / b.name, there / "in" / a.name
    (here / "out" / "nobody").mkdir()
    (here / "out" / "nobody" / "astray").write_text("?")
    (here / "out" / "linked").symlink_to(a.dir)
    (out / "link").symlink_to(a.dir / "token")
    (out / "draft.tmp").write_text("half")
    writer = open(out / "slow", "wb", buffering=0)
    writer.write(b"first ")
    files = {"empty": b"", "large": os.urandom(9 * MIB), "taken.csv": b"new"}
    for folder in (arrived, here / "sent"):
        folder.mkdir(parents=True)
        (folder / "taken.csv").write_bytes(b"old")
    for name, body in files.items():
        (out / name).write_bytes(body)
    ends = [spawn(a.command("folder", here)), spawn(b.command("folder", there), umask=0o022)]

    expected = [*files.values(), b"old"]
    if not within(lambda: contents(arrived) == contents(here / "sent") == sorted(expected), 120):
        return f"{os.listdir(arrived)} have arrived, and {os.listdir(here / 'sent')} are sent"
    writer.write(b"second")
    writer.close()
    if not within(lambda: contents(arrived) == contents(here / "sent") == sorted([*expected, b"first second"]), 120):
        return "a file that was open for writing did not arrive whole"
    if os.listdir(out) != ["draft.tmp"] or not (a.dir / "token").exists():
        return f"`out` has {os.listdir(out)}, or a linked folder was emptied"
    within(lambda: len(os.listdir(here / "failed")) == 4, 60)
    reasons = [(here / "failed" / f"{name}.why.txt").read_text() for name in ("astray", "link")]
    if "refused" not in reasons[0] or "not a regular file" not in reasons[1]:
        return f"the reasons are {reasons}"
    if subprocess.run(["cat", "slow"], cwd=arrived, user=65534, group=65534, extra_groups=[]).returncode:
        return "another user cannot read what has arrived"
    if "another `splitmesh folder`" not in a.cli("folder", here).err:
        return "a second process on one folder was not refused"
    until(lambda: not b.inbox(), 60, "the inbox was not emptied")
    for end in ends:
        end.kill()
        end.wait()


def killed_at_sync(office, folder, number, is_done):
    """Serves the folder until a thread's sync of that number, or until the work is done. Says whether it was killed."""
    kill = ["strace", "-D", "-f", "-o/dev/null", "-efsync", f"-einject=fsync:signal=KILL:when={number}"]
    process = spawn([*kill, *office.command("folder", folder)])
    until(lambda: process.poll() is not None or is_done(), 120, "the folder neither did its work nor was killed")
    was_killed = process.poll() is not None
    process.kill()
    process.wait()
    return was_killed


def kills(a, b, here, there):
    out, arrived = here / "out" / b.name, there / "in" / a.name
    names, imported = [f"{number:02}" for number in range(8)], []

    def take_away():
        for path in sorted(arrived.iterdir()):
            imported.append(path.read_bytes())
            path.unlink()

    def all_sent():
        return all((here / "sent" / name).exists() for name in names)

    take_away()
    imported.clear()
    for name in names:
        (out / name).write_text(name)
    killed = sum(killed_at_sync(a, here, number, all_sent) for number in (2, 3, 2, 5, 1000))
    for number in (1, 3, 2, 5, 1000):
        killed += killed_at_sync(b, there, number, lambda: not b.inbox())
        take_away()
        # It also ends the killed one's lease.
        b.kill()
        b.start()
    if killed != 8 or imported != [name.encode() for name in names]:
        return f"after {killed} kills the importer has had {imported}"


def test():
    net = Network(2, members=3)
    net.ready()
    places = *net.offices, net.home / "here", net.home / "there"
    (net.home / "here" / "out" / net.offices[1].name).mkdir(parents=True)
    return main_cases(*places) or kills(*places)


run(test)
