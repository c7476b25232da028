"""`recv --exec` waits for its member, keeps order through failures and kills, and holds a slow command's message."""

import contextlib
import json
import os
import re
from pathlib import Path
from urllib.parse import quote

from rig.network import Network
from rig.office import MIB
from rig.program import spawn
from rig.verdict import run, until, within

COMMAND = """
echo $$ >>shells
echo "$SPLITMESH_ID" >>tries
[ "$SPLITMESH_CHANNEL" = stuck ] && [ ! -e mended ] && exit 1
while [ "$SPLITMESH_CHANNEL" = slow ] && [ ! -e go ]; do sleep 0.1; done
jq -n env >"$SPLITMESH_ID.env" && cat >"$$" && mv "$$" "$SPLITMESH_ID.$SPLITMESH_ATTEMPTS.body"
echo "$SPLITMESH_ID" >>handled
"""


def lines(name):
    return Path(name).read_text().split() if Path(name).exists() else []


def is_running(pid):
    with contextlib.suppress(OSError):
        return bool(Path(f"/proc/{pid}/cmdline").read_bytes())


def has_extended():
    """The thread that extends a lease makes no other request."""
    trace = Path("trace").read_text()
    asked, granted = (re.findall(rf"(?m)^(\d+) .*{words}", trace) for words in ("/v1/inbox/extend", "HTTP/1.1 204"))
    return set(asked) & set(granted)


def test():
    net = Network(2, members=3)
    (hub, field), (one, two, _) = net.offices, net.members
    net.ready()
    os.chdir(net.home)
    two.kill()
    traced = ["strace", "-D", "-f", "-otrace", "-esendto,recvfrom"]
    first = spawn([*traced, *two.command("recv", "--follow", "--exec", COMMAND)], stderr=open("said", "w"))
    until(lambda: lines("said"), 60, "recv said nothing of its office")
    two.start()
    stuck = [field.send(hub, b"", "&channel=stuck") for _ in range(3)]
    subject = quote("$(touch run)\r\n'`touch run`")
    ada = field.scoped("ada", "--can", "send")
    other = ada.send(hub, b"x", f"&subject={subject}&filename=../../.x", Meta_Job_Id="7")
    if not within(lambda: field.state(other) == "collected" and lines("tries").count(stuck[0]) > 1, 120):
        return f"a failing message was not tried again, or held up another channel; recv has exit code {first.poll()}"
    env = json.loads(Path(f"{other}.env").read_text())
    got = [env[f"SPLITMESH_{name}"] for name in ("FROM", "SUBJECT", "FILENAME", "AUTHOR", "META_JOB_ID")]
    if got != [field.name, "$(touch run)  '`touch run`", "x", "ada", "7"] or Path("run").exists():
        return f"the command was given {got}"
    Path("mended").touch()
    within(lambda: field.state(stuck[2]) == "collected", 120)
    if list(dict.fromkeys(lines("handled"))) != [other, *stuck]:
        return f"{stuck} were handled as {lines('handled')}"

    body = os.urandom(9 * MIB)
    slow = field.send(hub, body, "&channel=slow")
    until(lambda: slow in lines("tries"), 120, "the large file did not reach the command")
    if not within(has_extended, 60, 0.5):
        return "the lease of a command that was still at work was not extended"
    first.kill()
    first.wait()
    if not within(lambda: not is_running(lines("shells")[-1]), 60):
        return "the command has outlived its recv"
    Path("go").touch()
    done = one.cli("recv", "--exec", COMMAND)
    if done.returncode != 0 or one.inbox() or not within(lambda: lines("handled").count(slow) == 1, 60):
        return f"the next recv exited {done.returncode} without the killed one's message: {done.err}"
    if [path.read_bytes() == body for path in Path().glob(f"{slow}.*.body")] != [True]:
        return "a command got part of a message"


run(test)
