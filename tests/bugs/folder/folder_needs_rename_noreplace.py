"""docs/applications.md asks only that the folder "lie on one local file system", also one "with no leases".

Some, such as NTFS under ntfs-3g, answer EINVAL to RENAME_NOREPLACE. strace gives that answer here. The folder must
work, or refuse to start. Control: no such answer.
"""

from rig.connectors import out_folder
from rig.network import Network
from rig.program import spawn
from rig.verdict import CONTROL, run, within


def test():
    net = Network(2, 48)
    net.ready()
    (field, hq), folder = net.offices, net.home / "drop"
    (out_folder(folder, hq) / "up.csv").write_text("x")
    hq.send(field, b"x", "&filename=down.csv")
    lacking = ["strace", "-D", "-f", "-o/dev/null", "-erenameat2", "-einject=renameat2:error=EINVAL"]
    process = spawn([*([] if CONTROL else lacking), *field.command("folder", folder)])

    def has_moved():
        return (folder / "in" / hq.name / "down.csv").exists() and (folder / "sent" / "up.csv").exists()

    if not within(lambda: has_moved() or process.poll(), 40):
        files = [str(path.relative_to(folder)) for path in folder.rglob("*.csv")]
        return f"nothing arrives in `in` or `sent`: the folder has {files}, and headquarters {len(hq.inbox())} message"


run(test)
