# A file that waits in the drop folder is failed after a weekend off

**Found by.** An independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "The command and the office may be killed at any time", and `sending/` has "those on their way, also while the recipient is away" (docs/applications.md).

**Trigger.** Plain use. The outbox is full for an office that is away, so the next file waits. The laptop is off for over 23 hours.

**How it shows.** On Monday the file is in `failed/`: "it was cut off too long ago to tell whether it was sent. Ask its recipient". The office had refused each try with 507, and had been off for all that time, so its keys had not aged. 3 of 3 runs. After one night off it is sent.

**Cause.** `Job::send` (src/mail/folder/job.rs) compares the wall clock with the job folder's time. But keys expire by the office's running time, and a certain refusal is not recorded. By the code, a clock that is set forward by a day does the same.

**Fix.** A job has the note `.unsent` from when it is taken, and again after each refusal for room. The note is removed durably before a try. Only a job without it can be too old to tell, which now takes a stop in the midst of a try.

**Test.** `weekend_fails_a_waiting_file.py`

**Cost.** One sync for each try, and another for a refusal.
