"""A stalled backup makes checkpoints partial. One sync of `store.db` fails after those, and one among them, and Linux
drops the pages of each. Every send got 202, so all must arrive. --control: no sync fails.
"""

import contextlib
import socket
import time

from rig.disks import lossy_sync
from rig.network import Network
from rig.verdict import CONTROL, need, run, until, within


@contextlib.contextmanager
def stalled_backup(office):
    host, port = office.address.rsplit(":", 1)
    with socket.create_connection((host, int(port))) as backup:
        backup.sendall(f"GET /v1/backup HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {office.token}\r\n\r\n".encode())
        time.sleep(2)
        yield


def test():
    a, b = Network(2, 48).offices
    b.stop()
    a.stop()
    env, flag = lossy_sync(a)
    a.start(**env)
    a.ready()
    ids = [id for _ in range(10) for id in a.batch(b, [({}, b"note")] * 5000)]

    def send(count):
        ids.extend(id for _ in range(count) for id in a.batch(b, [({}, b"note")]))

    def fail_next_sync():
        need(not flag.exists(), "no sync failed")
        CONTROL or flag.touch()

    with stalled_backup(a):
        send(600)
        fail_next_sync()
    until(lambda: send(20) or not flag.exists(), 60, "no sync failed")
    # This leaves the next checkpoint pages from before the backup to copy.
    ids.extend(a.batch(b, [({}, b"note")] * 500))
    with stalled_backup(a):
        fail_next_sync()
        send(100)
    until(lambda: send(20) or not flag.exists(), 60, "no sync failed")
    send(100)
    a.stop()
    a.launch()
    within(lambda: a.serves() or a.is_dead(), 60)
    if not a.serves():
        return f"none of {len(ids)} accepted messages arrives: the office does not start"
    b.start()
    got = []
    while len(got) < len(ids) and (more := [it["id"] for it in b.inbox("?limit=2000&wait_s=60")]):
        b.collect(*more)
        got += more
    if got != ids:
        return f"{len(got)} of {len(ids)} accepted messages arrive"
    if not CONTROL and not a.said("a sync of the database has failed"):
        return "the office says nothing of a failed sync"


run(test)
