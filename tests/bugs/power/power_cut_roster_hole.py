"""An office does not start after a power cut, because relay updates that it never synced reached the disk out of
order.

An operator replaces relays. The office appends each update to `roster` without a sync. The power fails when the
last page of that file has been written back and the one before it has not. All that was synced is kept. --control:
the same cut, with no unsynced page written back.
"""

from rig.network import Network
from rig.power import Disk
from rig.program import cli, must
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(offices=2)
    office, other = net.offices
    office.stop()
    disk, roster = Disk(office.dir), office.dir / "roster"
    office.start(**disk.env())
    office.ready()
    before, operator = roster.stat().st_size, net.keys / "operator-1"
    for n in range(60):
        size = roster.stat().st_size
        must(
            "operator", "replace", "--dir", operator, "0", "--relay-dir", net.home / f"relay-{n}", "--office", other.dir
        )
        until(lambda: roster.stat().st_size > size, 20, "the office did not hear of the new relay")
        if size // 4096 > before // 4096:
            break
    office.kill()

    def content(name, synced, written):
        if name != "roster" or CONTROL:
            return synced
        last_page = (len(written) - 1) // 4096 * 4096
        print(f"roster after {n + 1} updates: {len(synced)} bytes synced, {len(written)} written")
        return synced.ljust(last_page, b"\0") + written[max(last_page, len(synced)) :]

    disk.cut(names=True, content=content)
    process = office.launch()
    within(lambda: process.poll() is not None or office.serves(), 20)
    if not office.serves():
        cure = cli("roster", "update", "--dir", office.dir, operator)
        print("roster update:", cure.returncode, cure.err)
        print("doctor:", cli("doctor", "--dir", office.dir).out)
        return f"after a power cut that kept all that was synced, the office does not start: {office.last_words()}"


run(test)
