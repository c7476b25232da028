# The printed download saved an error's text as the start of the file

**Found by.** An independent tester (a model), on real processes.

**How it showed.** The first try met a 503, and the second resumed after its words. The guide's first snippet would also have collected the message.

**Cause.** No printed `curl` failed on an error's status, and the collect did not wait for the download to succeed.

**Fix.** Each fails now, and the collect follows a download and a sync with `&&`. The sweep showed one more: `--data-binary @FILE` posts an empty body if the file is missing, which then uses up the idempotency key. The sends use `-T`.

**Test.** `printed_download_saves_an_error`, ported to the guide's new lines, and the sweep `printed_commands_under_faults`.
