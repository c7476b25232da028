"""Goma is seized and gets a real successor. The delegate's key is then found stolen, and disowned since a roster from
before both. The guide says to run `succeed` again. Control: that roster is from after the succession.
"""

from rig.deployment import Deployment
from rig.verdict import CONTROL, run, say, within


def test():
    net = Deployment()
    net.found()
    for folder in ("HQ", "Goma"):
        net.enrol(folder)
    net.run("HQ")
    net.cli("roster", "export", "--dir", "HQ", "good.roster")
    key = net.init_office("goma2")
    net.cli("delegate", "succeed", "--dir", "delegate", "--office", "HQ", "Goma", "--key", key, show=True)
    net.cli("roster", "update", "--dir", "goma2", "delegate")
    net.start("goma2")
    net.ready("goma2")
    if CONTROL:
        net.cli("roster", "export", "--dir", "HQ", "good.roster")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.rotate("change.roster", "--stolen-since", "good.roster")
    new = "--dir", "new-delegate", "--office", "HQ"
    net.cli("delegate", "reissue", *new, show=True)
    again = net.cli("delegate", "succeed", *new, "Goma", "--key", key, must=False, show=True)
    net.stop("goma2")
    net.cli("roster", "update", "--dir", "goma2", "new-delegate", show=True)
    net.start("goma2")
    net.send("HQ", "Goma", b"hello")
    if not within(lambda: net.recv("goma2") == b"hello", 30, 0.5):
        say(net.office_in("HQ", "Goma"))
        return f"the real successor gets no mail, and `succeed` said: {again.err}"


run(test)
