"""docs/gateways.md, as printed: an office whose provider drops the bare hello joins, and sends through two gateways.

Under steady mail, one falls silent and returns, and the other is killed. No mail may wait 10 s. With both gone, the
office must still show its provider nothing. The control has no faults. `--threads=4` spreads the links over threads.
"""

import subprocess
from pathlib import Path

from rig.gateways import GATEWAYS, PASSWORD, PUBLIC, RECEPTION, Filtered, client, printed
from rig.inviting import is_listening
from rig.node import configure
from rig.program import PROGRAM, spawn
from rig.steady import Steady
from rig.verdict import CONTROL, OPTIONS, need, run, say, until, within


def join(net):
    delegate = net.key("key", "show", "--dir", "delegate")
    net.cli("init", "reception", "--dir", "reception", "--delegate", delegate, "--listen", f"{PUBLIC}:7380")
    spawn([PROGRAM, "reception", "--dir", "reception"])
    until(lambda: is_listening(f"{PUBLIC}:7380"), 30, "the reception does not listen")
    net.cli("delegate", "reception", "--dir", "delegate", RECEPTION)
    line = net.cli("delegate", "invite", "--dir", "delegate", "Goma").out
    net.prefix["Goma"] = net.prefix["bare"] = net.at_site
    bare = net.cli("join", "--dir", "bare", "--proxy", "none", given=line.encode(), must=False)
    need(bare.returncode != 0 and "cannot reach" in bare.err, f"a bare join got past the provider: {bare.err}")
    lookups, net.provider.hosts = need(net.provider.lookups(), "the provider misses look-ups"), set()

    net.provider.silence(net.gateways[0])
    command = printed("splitmesh join").replace("splitmesh", f"exec {PROGRAM}").replace("$OFFICE", "Goma")
    first = spawn([*net.at_site, "sh", "-c", command], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    first.stdin.write(f"{line}\n")
    first.stdin.close()
    code = need(first.stdout.readline().strip(), "the join shows no code")
    first.kill()
    net.provider.silence(net.gateways[0], False)
    net.cli("delegate", "approve", "--dir", "delegate", code, "--office", "HQ")
    # Cut off, and repeated without its gateways.
    net.cli("join", "--dir", "Goma", "--api", net.address(), given=line.encode())
    return lookups


def fail_over(net):
    (one, two), mail = net.gateways, Steady([client("HQ"), client("Goma")], 10)
    relays = len(net.all_relays())

    def after(event, is_done):
        words = mail.trouble_until(lambda: is_done(*net.seen_by("Goma"))) or mail.trouble_in_new_mail()
        say(event, net.seen_by("Goma"), words or mail.summary())
        return words and f"{event}: {words}"

    def is_spread(a, b):
        return a[0] + b[0] == relays and min(a[0], b[0]) >= relays // 4 and not a[1] and not b[1]

    if words := after("at the start", is_spread):
        return words
    if CONTROL:
        return mail.finish()
    net.provider.silence(one)
    if words := after("with one silent", lambda a, b: a[1] and b[0] == relays):
        return words
    net.provider.silence(one, False)
    if words := after("with it back", is_spread):
        return words
    two.kill()
    return after("with the other killed", lambda a, b: b[1] and a[0] == relays) or mail.finish()


def with_none(net):
    net.gateways[0].kill()
    if not within(lambda: all(failure for _, failure in net.seen_by("Goma")), 60):
        return f"with no gateway, the status says {net.seen_by('Goma')}"
    net.send("Goma", "HQ", b"held")
    said = [net.cli(verb, "--dir", "Goma", must=False).out for verb in ("status", "doctor")]
    if not all(gateway.url in it for it in said for gateway in net.gateways) or "proxy_unreachable" not in str(
        net.json("doctor", "--dir", "Goma")
    ):
        return f"with no gateway, status and doctor say {said}"
    if PASSWORD in str(said) + Path("Goma.log").read_text():
        return "a password is shown"


def test():
    net = Filtered()
    lookups = join(net)
    configure("Goma", f"threads = {OPTIONS.get('--threads', 0)}")
    net.start("Goma")
    net.ready("Goma")
    if words := fail_over(net) or (not CONTROL and with_none(net)):
        return words
    provider = net.provider
    if provider.hosts != set(GATEWAYS.values()) or provider.dropped or provider.lookups() > lookups:
        return f"the provider saw {provider.hosts}, {provider.dropped} hellos, {provider.lookups() - lookups} look-ups"
    if not all(it.startswith(b"\x16\x03") and b"http/1.1" in it and b".example" in it for it in provider.hellos):
        return "a connection does not begin as HTTPS does"

    net.stop("Goma")
    Path("site-hosts").write_text(Path("hosts").read_text())
    configure("Goma", 'proxy = "none"')
    net.start("Goma")
    until(lambda: provider.dropped, 60, "the provider's filter misses a bare link")


run(test)
