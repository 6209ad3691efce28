# A queued version undoes a later save

An outside test had four shells of one job each append a line to a list and then look for it. About one line in 20,000 was missing, and the job succeeded.

The first guess was a stale read, through a reader's inode that was still growing. A simulated race of the same programs found nothing, since it has no job. A trace of a real mount then showed a later version that was
shorter than the one before. The line was lost for good, although its close had returned.

A job that opens a file again while its last version is queued goes on in a copy. The barrier saves a file that has been closed through one descriptor and is still open, and flushes the queue first. But during that wait the file could be
closed, queued, opened and closed once more. The barrier then saved the copy, and the queued version came after it. Under a claim that has no condition left, so it replaced the longer one.

Now `Publisher::publish` itself waits until nothing is queued at the name, whoever calls it. For the opposite order, a change is not queued while another draft of its name may be in the middle of a save.

It costs a wait only in those two cases. `test_mount_reopened_files` stages the first with a slow network, and lost lines in every run before. The second was found by reading, and has no test.
