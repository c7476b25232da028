"""docs/encryption.md: with `--key-file` "the key never reaches the disk in the clear", and a seized machine is
protected "without that file". The units say "A core dump would hold keys and shares", and set LimitCORE=0.

Trigger: Debian 12's systemd-coredump is installed, and the office aborts, as at any panic. The control kills it with
SIGKILL.

`core_pattern` has no namespace, so this boots Debian's kernel in QEMU, with no network. It needs the packages
qemu-system-x86, linux-image-cloud-amd64 and systemd-coredump. VM_PARTS can name a folder that they are unpacked in.
"""

import os
import re
import shutil
import subprocess
from pathlib import Path

from rig.debian import KEPT, OFFICE, UNIT, package
from rig.deployment import Deployment
from rig.verdict import CONTROL, need, run, say

PARTS, ROOT = Path(os.environ.get("VM_PARTS", "/")), Path("guest")
TOOLS = "sh mount cp mkdir cat tr grep sleep ls chown sync zstd true systemctl journalctl systemd-sysusers".split()
INIT = """#!/bin/sh
mkdir /new && mount -t tmpfs -o mode=755 disk /new && cp -a /bin /lib /lib64 /usr /etc /var /media /new
mkdir /new/proc /new/sys /new/dev /new/run /new/tmp
exec /usr/sbin/switch_root /new /usr/lib/systemd/systemd --unit=check.service --show-status=no
"""
CHECK = f"""
systemd-sysusers; chown splitmesh /media/stick/secret; /usr/lib/systemd/systemd-sysctl
systemctl start systemd-journald.service systemd-coredump.socket {UNIT}
until splitmesh status --dir {OFFICE} >/dev/null 2>&1; do sleep 1; done
echo "pattern: $(cat /proc/sys/kernel/core_pattern)"
grep core /proc/$(systemctl show -P MainPID {UNIT})/limits
systemctl kill --signal {"KILL" if CONTROL else "ABRT"} {UNIT}
until [ "$(systemctl show -P NRestarts {UNIT})" != 0 ]; do sleep 1; done
while systemctl list-units --state running --no-legend 'systemd-coredump@*' | grep -q .; do sleep 1; done
systemctl stop {UNIT}
for core in /var/lib/systemd/coredump/core.*; do
    [ -f "$core" ] && zstd -dcf "$core" | tr -d '\\000' >/run/core || continue
    grep -qaFf /media/stick/wanted /run/core && ! grep -qaFf /media/stick/decoy /run/core && echo "FOUND $core"
done
echo FINISHED
"""


def put(path, text=None, source=None):
    """Copies a file into the guest, with the libraries that it needs."""
    to = ROOT / str(path).lstrip("/")
    to.parent.mkdir(parents=True, exist_ok=True)
    if text is not None:
        to.write_text(text)
        return to.chmod(0o755)
    if not to.exists():
        shutil.copy(source or path, to)
    for library in re.findall(r"(/\S+) \(0x", subprocess.run(["ldd", to], capture_output=True, text=True).stdout):
        if not (ROOT / library[1:]).exists():
            put(library)


def test():
    for folder in "usr/bin usr/lib usr/lib64 var/lib/splitmesh var/lib/systemd/coredump var/tmp media/stick".split():
        (ROOT / folder).mkdir(parents=True)
    for name in ("bin", "lib", "lib64"):
        (ROOT / name).symlink_to(f"usr/{name}")
    net, folder = Deployment(), ROOT / OFFICE[1:]
    net.found()
    seed = b"\0"
    while b"\0" in seed or b"\n" in seed:
        shutil.rmtree(folder, ignore_errors=True)
        key = net.key("init", "office", "--dir", folder)
        seed = bytes.fromhex((folder / "identity.key").read_text())
    net.cli("delegate", "enrol", "--dir", "delegate", "Goma", "--key", key)
    net.cli("roster", "update", "--dir", folder, "delegate")
    net.cli("key", "lock", "--dir", folder, "--key-file", ROOT / "media/stick/secret")
    locked = (folder / "identity.key").read_text()
    (folder / "identity.key").write_text(locked.replace(str(ROOT.resolve()), ""))
    (ROOT / "media/stick/wanted").write_bytes(seed)
    (ROOT / "media/stick/decoy").write_bytes(seed[::-1])

    unpack = f"dpkg-deb --fsys-tarfile {package().removeprefix('/srv/')} | tar -x --keep-directory-symlink -C {ROOT}"
    subprocess.run(unpack, shell=True, check=True)
    own = (f"/usr/lib/systemd/{it}" for it in ("systemd", "systemd-journald", "systemd-sysctl"))
    units = (f"/usr/lib/systemd/system/{it}" for it in KEPT)
    for path in *(f"/usr/bin/{it}" for it in TOOLS), *own, *units, "/usr/sbin/switch_root", "/usr/bin/splitmesh":
        put(path)
    for path in "systemd-coredump", "system/systemd-coredump.socket", "system/systemd-coredump@.service":
        put(f"/lib/systemd/{path}", source=PARTS / "lib/systemd" / path)
    for path in "usr/lib/sysctl.d/50-coredump.conf", "usr/lib/sysusers.d/systemd-coredump.conf":
        put(path, source=PARTS / path)
    put("/etc/passwd", "root:x:0:0::/root:/bin/sh\n")
    put("/etc/group", "root:x:0:\n")
    put("/etc/os-release", "ID=debian\n")
    put("/etc/machine-id", os.urandom(16).hex() + "\n")
    put("/init", INIT)
    put("/etc/check", CHECK)
    service = "[Unit]\nSuccessAction=poweroff-immediate\nFailureAction=poweroff-immediate\n[Service]\nType=oneshot\n"
    put("/etc/systemd/system/check.service", service + "ExecStart=/bin/sh /etc/check\nStandardOutput=tty\n")
    with open("initrd", "wb") as out:
        for number, path in enumerate([*sorted(ROOT.rglob("*")), None]):
            mode = path.lstat().st_mode if path else 0
            data = (
                os.readlink(path).encode()
                if path and path.is_symlink()
                else path.read_bytes()
                if path and path.is_file()
                else b""
            )
            name = (str(path.relative_to(ROOT)) if path else "TRAILER!!!").encode() + b"\0"
            fields = number + 1, mode, 0, 0, 1, 0, len(data), 0, 0, 0, 0, len(name), 0
            for part in b"070701" + b"".join(b"%08x" % it for it in fields) + name, data:
                out.write(part + bytes(-len(part) % 4))

    libraries = ":".join(str(PARTS / it / "x86_64-linux-gnu") for it in ("usr/lib", "lib"))
    env = os.environ | {"LD_LIBRARY_PATH": libraries, "QEMU_MODULE_DIR": str(PARTS / "usr/lib/x86_64-linux-gnu/qemu")}
    qemu = [PARTS / "usr/bin/qemu-system-x86_64", *"-accel tcg -cpu max -m 2048 -smp 2 -nodefaults -nic none".split()]
    qemu += [
        *"-display none -serial stdio -no-reboot -initrd initrd -kernel".split(),
        max(PARTS.glob("boot/vmlinuz-*")),
    ]
    qemu += [
        "-L",
        PARTS / "usr/share/seabios",
        "-L",
        PARTS / "usr/share/qemu",
        "-append",
        "console=ttyS0 quiet panic=-1",
    ]
    with open("console.log", "wb") as console:
        subprocess.run(["timeout", "150", *qemu], stdin=subprocess.DEVNULL, stdout=console, stderr=console, env=env)
    said = Path("console.log").read_text(errors="replace")
    say(said[-2000:])
    need("FINISHED" in said, "the guest did not finish")
    if found := re.search(r"FOUND (.*)", said):
        return f"the private key of a locked office lies in the clear in {found[1].strip()}"


run(test)
