# A drop folder reads a refused file again at every try

**Found by.** An independent tester (a model).

**Promise.** None in the guides. It takes a core and the disk from an office that is already short of room.

**How it shows.** A file of 1 GiB did not fit the office's disk. `folder` read 22 GB in under 30 s, where 0.6.0 read 11 kB.

**Cause.** `Job::send` makes a new `SteadyFile`, which hashes the whole file, before each request. A refused job is tried in every round.

**Fix.** The job keeps the first reading's digest while the office refuses the file and its version stays.

**Test.** `applications/refused_file_is_read_every_second.py`.
