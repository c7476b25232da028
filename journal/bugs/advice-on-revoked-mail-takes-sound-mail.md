# The advice on a revoked key's message takes sound mail from its applications

**Found by.** An independent tester (a model).

**Promise.** [The guide](../../docs/applications.md): mail from a revoked key waits for a person, and other mail goes to the command of its channel.

**How it shows.** `recv --exec` says to read the message with `recv --out FOLDER`. That collects the whole inbox, of all channels. The sound mail lies in the folder and reads `collected`, and no application gets it. By the code, the guide's form with `--channel` still takes the sound mail that has queued on that channel.

**Cause.** `recv` cannot save a single message, and `push` in `src/mail/recv.rs` advises the nearest command.

**Fix.** The advice is a plain `recv` on that channel, which takes only the oldest message. That is another one only if an earlier message is failing too. The channel's name is quoted for the shell, since its sender chose it.

**Test.** `applications/advice_on_revoked_mail_takes_sound_mail.py`.
