"""docs/deployment.md, step 6: `join --key-file` with sudo gives an office that its unit can run, also if that unit is
already serving the first-run page.
"""

from rig.debian import Machine, package
from rig.inviting import Agency
from rig.verdict import run, within


def test():
    net = Agency()
    net.run("HQ")
    with Machine() as machine:
        machine.install(package())
        machine.sh("mkdir /media/stick && mount --bind /media/stick /media/stick")
        for name, is_started_first in ("Goma", False), ("Bukavu", True):
            folder, unit = f"/var/lib/splitmesh/{name}", f"splitmesh-office@{name}"
            if is_started_first:
                machine.sh(f"systemctl enable --now {unit}")
            join = f"echo {net.invite(name)} | splitmesh join --dir {folder} --key-file /media/stick/{name}"
            net.delegate("approve", machine.sh(f"{join} --wait 0s", must=False).out, "--office", "HQ")
            machine.sh(f"{join} && systemctl enable --now {unit}")
            send = f"echo {name} | splitmesh send --dir {folder} --to HQ --key hello"
            is_sent = within(lambda send=send: machine.sh(send, must=False).returncode == 0, 30, 0.3)
            if not is_sent or within(lambda: net.recv("HQ"), 90, 0.3) != f"{name}\n".encode():
                return f"{name} moves no mail: {machine.journal(unit)}"
            machine.sh(f"systemctl stop {unit}.socket {unit}.service")


run(test)
