# The drop folder's printed commands, pasted together, leave a folder that its service can never use

**Found by.** An independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** The block under "The package has a unit" in docs/applications.md.

**Trigger.** Plain use. The block is pasted whole, or run by a script.

**How it shows.** `install -d` wins the race with the service, and makes `/var/spool/splitmesh/NAME` and `out` as root, with mode 2755. The service fails every 5 s with "Permission denied". Files can be dropped in `out/hq`, and are never sent. 3 of 3 runs, and once by hand. Control (2 s after the first line) passes.

**Cause.** `packaging/systemd/splitmesh-folder@.service` is `Type=simple`, so `enable --now` returns before the folders exist.

**Fix.** The unit makes both folders in `ExecStartPre`, for which `systemctl` waits. It does so as its own user: root would follow that user's links.

**Test.** `guides_drop_folder_belongs_to_root.py`.
