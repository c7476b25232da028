# The API guide's `curl` shows the office's token to every user of the machine

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A program waited for mail with the commands that docs/api.md begins with. A user who could not read `token` took it from the list of processes, and read a message at the office's port.

**Cause.** The guide gave the token as an argument, in `-H`. Those are public for as long as curl runs, which is a minute with `wait_s=60`. The guide also says that `api.sock` keeps tokens from local users.

**Fix.** The guide's `curl` reads the header from a here-document. The example in docs/applications.md still has `-u`, which curl wipes just after it starts, and the webhook's `$URL` is an argument too.

**Test.** `tests/bugs/access/printed_curl_shows_the_token.py`.
