"""Headquarters moves an office to two real gateways, as docs/settings.md says. Mail then passes a provider that drops
bare links, and settings for all cannot take the office back to those.
"""

from pathlib import Path

from rig.gateways import GATEWAYS, PASSWORD, Filtered, client
from rig.settings import await_state, own_word, printed
from rig.verdict import run, until


def test():
    net = Filtered()
    net.enrol("Goma", "--office", "HQ", "--group", "east")
    net.provider.does_filter = False
    Path("site-hosts").write_text(Path("hosts").read_text())
    net.prefix["Goma"] = net.at_site
    net.start("Goma")
    net.ready("Goma")
    net.cli("delegate", "observer", "--dir", "delegate", "HQ", "--office", "HQ")
    hq, goma = client("HQ"), client("Goma")

    def sign(text, *args):
        Path("field.toml").write_text(text)
        return net.cli("delegate", "settings", "--dir", "delegate", "--office", "HQ", *args, show=True).out

    said = sign(printed("toml")[1].replace("PASSWORD", PASSWORD), "field.toml", "--group", "east")
    Path("gateways.pem").unlink()
    await_state(hq, goma, "applied")
    net.provider.does_filter, net.provider.hosts = True, set()
    net.stop("Goma")
    net.start("Goma")
    net.ready("Goma")
    goma.await_state(goma.send(hq, b"through gateways"), "delivered")
    said += net.cli("status", "--dir", "Goma", show=True).out + net.cli("doctor", "--dir", "Goma").out

    sign('proxy = "none"', "field.toml", "--all")
    # Headquarters starts again with those, which would cut off the next command.
    until(lambda: "proxy" in [it["key"] for it in own_word(hq).get("values", [])], 200, "HQ does not take them", 0.2)
    sign("", "--remove", "--group", "east")
    until(
        lambda: own_word(goma).get("state") == "refused", 200, "the office does not refuse to leave its gateways", 0.2
    )
    if net.provider.hosts != set(GATEWAYS.values()) or net.provider.dropped:
        return f"the provider saw {net.provider.hosts}, and {net.provider.dropped} bare links"
    if PASSWORD in said or "2 in PEM" not in said:
        return f"the commands say {said}"


run(test)
