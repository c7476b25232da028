"""docs/packages.md: arm64, amd64 and static programs carry each other's mail, and a store moves between them.

`.ci/run release` runs this. `--arm64=DEB` is that package.
`--static=PROGRAM` runs as the container's recipe says.
"""

import json
import os
import re
import shutil
import socket
import threading
from pathlib import Path

from rig.debian import REPO
from rig.deployment import Deployment
from rig.gateways import client, shell
from rig.program import PROGRAM, cli, spawn
from rig.verdict import OPTIONS, need, run, until, within

ARM = ["qemu-aarch64", "-L", "/usr/aarch64-linux-gnu", "arm64/usr/bin/splitmesh"]
RECIPE = dict(it.split(" ", 1) for it in (REPO / "packaging/container/Containerfile").read_text().splitlines())
CONTAINER = ["chroot", f"--userspec={RECIPE['USER']}", "image", *json.loads(RECIPE["ENTRYPOINT"])]


def answer_look_ups(server):
    """Every name is 127.0.0.1."""
    while True:
        query, asker = server.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        answer = b"\xc0\x0c\0\1\0\1\0\0\0\1\0\4\x7f\0\0\1" if question[-3] == 1 else b""
        server.sendto(query[:2] + b"\x81\x80\0\1\0" + bytes([bool(answer), 0, 0, 0, 0]) + question + answer, asker)


def add_container(net):
    """With what an engine adds to an image. Its nsswitch.conf names only a module that the program could not load."""
    shell("""mkdir -p image/{etc,proc,dev}; mount -t proc proc image/proc; cp -a /dev/{null,*random} image/dev
        install -d -o 65532 -g 65532 -m 700 image/data; echo 'hosts: resolve' >image/etc/nsswitch.conf
        echo 'nameserver 127.0.0.1' >image/etc/resolv.conf; mount --bind image/etc/resolv.conf /etc/resolv.conf""")
    shutil.copy(OPTIONS["--static"], "image" + RECIPE["COPY"].split()[1])
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind(("127.0.0.1", 53))
    threading.Thread(target=answer_look_ups, args=[server]).start()
    place = "--through", " ".join(CONTAINER), "--relay-dir", "/data/relay", "--address", net.address("relays.example")
    net.cli("operator", "replace", "--dir", "north", "north-0", *place)
    net.cli("roster", "update", "--dir", "delegate", "north")
    net.relays["north"].pop(0)


def start(program, *command):
    with open(f"{Path(command[-1]).name}.log", "ab") as log:
        return spawn([*program, *command], stdout=log, stderr=log)


def asks_for_huge_pages(process):
    code = re.findall(r" r-xp .*splitmesh\n(?:.*\n)*?VmFlags:(.*)", Path(f"/proc/{process.pid}/smaps").read_text())
    return any("hg" in flags.split() for flags in code)


def has_come(recipient, id, body):
    return within(lambda: recipient.call("GET", f"/v1/inbox/{id}") == (200, body), 120, 0.2)


def exchange(*offices):
    for sender, recipient in offices, offices[::-1]:
        for size in 0, 4000, 300_001, 3 << 20:
            body = os.urandom(size)
            id = sender.send(recipient, body)
            if not has_come(recipient, id, body):
                return f"{size} bytes from {sender} did not arrive whole: {sender.fate(id)}"


def test():
    needs = shell(f"dpkg-deb --extract {OPTIONS['--arm64']} arm64; dpkg-deb --field {OPTIONS['--arm64']} Depends")
    if (names := re.findall(r"(?:^|, )([^ ,\n]+)", needs)) != ["libc6", "libgcc-s1", "systemd"]:
        return f"the arm64 package depends on {names}"
    net = Deployment()
    net.found(host=lambda _: "relays.example")
    add_container(net)
    net.enrol("HQ")
    net.enrol("Goma")
    on_arm = [net.relays[operator].pop() for operator in net.relays]
    for relay in on_arm:
        net.cli("roster", "update", "--dir", relay, "delegate")
        start(ARM, "relay", "--dir", relay)
    container = start(CONTAINER, *json.loads(RECIPE["CMD"]))
    net.run("HQ")
    net.cli("roster", "update", "--dir", "Goma", "delegate")
    hq, goma = client("HQ"), client("Goma")
    for program in ARM, [PROGRAM], ARM:
        office = start(program, "office", "--dir", "Goma")
        until(lambda: all(it.get("/v1/status").get("links_up") == 18 for it in (hq, goma)), 120, "a link is missing")
        if words := exchange(hq, goma):
            return words
        office.kill()
        office.wait()
    need(len(hq.get("/v1/inbox")["messages"]) == 12, "headquarters has other mail than was sent")

    said = cli("doctor", "--dir", "/data/relay", program=CONTAINER[-1], prefix=CONTAINER[:-1]).out
    if "18 of the 18 relays tried answer" not in said:
        return f"in the container, doctor says {said}"
    if Path("/sys/kernel/mm/transparent_hugepage").exists() and not asks_for_huge_pages(container):
        return "the static program leaves its code on small pages"


run(test)
