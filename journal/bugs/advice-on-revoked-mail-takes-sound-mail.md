# The advice on a revoked key's message takes sound mail from its applications

**Open.** Found by an independent tester (a model).

**Promise.** [The guide](../../docs/applications.md): mail from a revoked key waits for a person, and other mail goes to the command of its channel.

**How it shows.** `recv --exec` says to read the message with `recv --out FOLDER`. That collects the whole inbox, of all channels. The sound mail lies in the folder and reads `collected`, and no application gets it. By the code, the guide's form with `--channel` still takes the sound mail that has queued on that channel.

**Cause.** `recv` cannot save a single message, and `push` in `src/mail/recv.rs` advises the nearest command.

**Fix to try.** Let `recv --out` take only one id, or only mail from revoked keys, and advise that.

**Test.** `applications/advice_on_revoked_mail_takes_sound_mail.py`.
