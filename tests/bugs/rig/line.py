"""One office's access line, whose rates a script can change."""

import os
import subprocess
import time

from .network import Network
from .verdict import say, until

GROUP = 5001
RULES = f"""table ip line {{
    chain out {{
        type filter hook output priority 0;
        meta skgid {GROUP} ct direction original ct mark set 1
        ct mark 1 ct direction original meta priority set 1:2 meta mark set 1
        ct mark 1 ct direction reply meta priority set 1:3 meta mark set 1
    }}
}}
"""


def shell(command):
    return subprocess.run(command.split(), check=True, capture_output=True, text=True).stdout


def set_rates(up_kbit_s, down_kbit_s):
    for number, rate in [(2, up_kbit_s), (3, down_kbit_s)]:
        shell(f"tc class replace dev line parent 1: classid 1:{number} htb rate {rate}kbit quantum 1500")
        shell(f"tc qdisc replace dev line parent 1:{number} bfifo limit {rate * 30}")


def carried_kb():
    """Up and down."""
    return [int(shell(f"tc -s class show dev line classid 1:{n}").split("Sent ")[1].split()[0]) // 1000 for n in (2, 3)]


def network_with_a_line(up_kbit_s, down_kbit_s):
    """Three offices. The first has started behind such a line, with 240 ms of queue each way, and declares no rate."""
    net = Network(3, 96)
    net.ready()
    field = net.offices[0]
    field.stop()
    field.group = GROUP
    shell("ip link set lo mtu 1500 gso_max_size 3000")
    # A sender's own queue would tell TCP of each drop, which no modem does.
    shell("ip link add line up type ifb")
    shell("tc qdisc add dev lo ingress")
    shell("tc filter add dev lo ingress protocol ip u32 match mark 1 0xff action mirred egress redirect dev line")
    shell("tc qdisc add dev line root handle 1: htb")
    set_rates(up_kbit_s, down_kbit_s)
    subprocess.run(["nft", "-f", "-"], input=RULES.encode(), check=True)
    field.start()
    field.ready()
    return net


def offices_with_a_line(up_kbit_s, down_kbit_s):
    return network_with_a_line(up_kbit_s, down_kbit_s).offices


def begin_backlog(sender, recipient, arrived):
    """Reports of 200 KB, of which 1 Mbit/s carries about 20 a minute."""
    for _ in range(2):
        sender.batch(recipient, [({}, os.urandom(200_000))] * 250)
    until(lambda: recipient.metric("inbox_messages") >= arrived, 120, "the backlog does not move")


def arrivals_in_a_minute(recipient, after_s):
    counts = []
    for _ in range(after_s // 10 + 6):
        time.sleep(10)
        counts.append(int(recipient.metric("inbox_messages")))
        say(counts[-1], "reports have come, and the line has carried", carried_kb(), "KB")
    return counts[-1] - counts[-7]
