"""0.5 has sent four large files in pieces: one whole and uncollected, one half sent, one of which a program has
collected the first piece, and one whose digest is wrong. After the upgrade the first two are whole files, the
third keeps its pieces, and the last is rejected. It is tried at a plain office and at members.
"""

import hashlib
import os
import subprocess

from rig.network import Network
from rig.office import MIB
from rig.program import release, spawn
from rig.verdict import run, until, within

PIECE = 4 * MIB


def send_piece(sender, recipient, name, file, index, described=None):
    kind = f"application/vnd.splitmesh.piece; file={name.encode().hex():0>32}; index={index}; size={len(file)}"
    kind += f"; sha256={hashlib.sha256(described or file).hexdigest()}; type=text%2Fcsv"
    query = f"&filename={name}&channel={name}"
    return sender.send(recipient, file[index * PIECE :][:PIECE], query, headers={"Content-Type": kind})


def upgrade(members):
    net = Network(offices=2, relays=48, members=members, program=release("0.5"))
    net.ready()
    b, a = net.offices
    files = {name: os.urandom(2 * PIECE + 1000) for name in ("whole", "half", "begun", "wrong")}
    sent = [send_piece(a, b, "whole", files["whole"], index) for index in (0, 1, 1, 2)]
    begun = [send_piece(a, b, "begun", files["begun"], index) for index in range(3)]
    sent += [send_piece(a, b, "wrong", files["wrong"], index, b"other") for index in range(3)]
    sent += [send_piece(a, b, "half", files["half"], 0)]
    until(lambda: len(b.inbox()) == 11, 240, "the pieces do not arrive")
    b.collect(begun[0])
    for member in b.members:
        member.stop()
    last = [send_piece(a, b, "half", files["half"], index) for index in (1, 2)][-1]
    net.down()
    b, a = net.up()
    net.ready()
    out = net.home / f"out-{members}"
    spawn(b.command("recv", "--follow", "--channel", "half", "--out", out), stdout=subprocess.DEVNULL)

    def listed():
        return sorted((it["filename"], it["bytes"]) for it in b.inbox())

    expected = [("begun", 1000), ("begun", PIECE), ("whole", 2 * PIECE + 1000)]
    if not within(lambda: listed() == expected and a.state(last) == "collected", 240):
        return f"the inbox has {listed()}, and the half sent file reads {a.fate(last)}"
    [whole] = b.inbox("?channel=whole")
    if (whole["id"], whole["content_type"]) != (sent[3], "text/csv"):
        return f"the whole file is listed as {whole}"
    if b.call("GET", f"/v1/inbox/{sent[3]}") != (200, files["whole"]) or (out / "half").read_bytes() != files["half"]:
        return "a file has other bytes"
    b.collect(sent[3])
    if not within(lambda: all(a.state(id) == "collected" for id in sent[:4]), 60):
        return f"the whole file's pieces read {a.fates(sent[:4])}"
    if not within(lambda: all(a.state(id) == "rejected" for id in sent[4:7]), 60):
        return f"the pieces of the file that can never be whole read {a.fates(sent[4:7])}"
    net.down()


run(lambda: upgrade(1) or upgrade(3))
