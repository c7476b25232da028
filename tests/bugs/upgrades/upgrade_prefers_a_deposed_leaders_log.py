"""docs/members.md: if members are "cut off, or all lost power", then "Start them all. Nothing is lost".

Members of 0.6 are 40 ms apart. The leader is cut off while clients collect mail there. The other two go on and accept a
note. All lose power, and start with this version. They must serve, and have the note.

--wipe: the member that applies the log's end also loses its disk. --control: no client is at the leader.
"""

import asyncio
import sys
import threading
import time
from signal import SIGKILL

from rig.group import Group
from rig.office import digest
from rig.power import Disk
from rig.program import release
from rig.verdict import CONTROL, run, until, within
from rig.zones import cut_between, mend, one_line, port

ONE_WAY_S, COLLECTS = 0.02, 60


def far_port(outer, inner):
    async def carry(source, sink):
        later = asyncio.get_running_loop().call_later
        try:
            while data := await source.read(65536):
                later(ONE_WAY_S, lambda data=data: sink.is_closing() or sink.write(data))
        except OSError:
            pass
        later(ONE_WAY_S, sink.close)

    async def serve(reader, writer):
        try:
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", inner)
        except OSError:
            return writer.close()
        await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))

    async def main():
        await (await asyncio.start_server(serve, "127.0.0.1", outer)).serve_forever()

    threading.Thread(target=asyncio.run, args=(main(),)).start()


def test():
    net, disks = Group(program=release("0.6")), []
    hub, field = net.offices
    net.ready()
    ids = [field.send(hub, b"report") for _ in range(COLLECTS)]
    field.await_state(ids[-1], "delivered")
    field.stop()
    for member in net.members:
        member.stop()
    for index, member in enumerate(net.members):
        seat, inner, member.group = member.dir / "member.toml", next(net.ports), 41_000 + index
        seat.write_text(f'listen = "127.0.0.1:{inner}"\n{seat.read_text()}')
        far_port(port(member), inner)
        disks.append(Disk(member.data))
        member.launch(release("0.6"), **disks[-1].env())
    for member in net.members:
        member.ready()
    time.sleep(3)
    rows = hub.get("/v1/status")["group"]["members"]
    leader = next(net.members[row["id"] - 1] for row in rows if row["role"] == "leader")
    rest = [member for member in net.members if member is not leader]

    cut_between([leader], rest)
    for id in [] if CONTROL else ids:
        threading.Thread(target=leader.collect, args=[id]).start()
        time.sleep(0.01)
    until(lambda: not leader.serves() and all(member.serves() for member in rest), 30, "the two do not go on")
    sent = {rest[0].insist(field, b"note"): digest(b"note")}
    for member in net.members:
        member.signal(SIGKILL)
    for member, disk in zip(net.members, disks, strict=True):
        member.kill()
        disk.cut(names=True)
        member.lose_memory()
    mend()

    net.upgrade_relays()
    for member in net.members:
        member.launch()
    if "--wipe" in sys.argv:
        until(lambda: [it for it in rest if it.said("applying the end")], 60, "no replay", 0.002)[0].wipe()
    if not within(lambda: leader.is_dead() or all(it.serves() for it in net.members), 60) or leader.is_dead():
        deed = "applies its uncommitted entries" if leader.said("no member has a sound") else "does not serve"
        return f"the deposed leader {deed}: {leader.last_words()[:130]} {one_line(hub.cli('member list').out)[:300]}"
    if missing := net.deliver(field, sent):
        return f"accepted mail is gone: {missing}"


run(test)
