# A job's mount has no timeout

**The problem.** A job's mount had a workstation's 30 s, like a soft NFS mount. An outside test restarted the servers for 40 s, and 9 of 9 tasks took `EIO` for "no such file", replaced good outputs and succeeded.

**Options.** None but the last was built.

| Option | Why not |
| --- | --- |
| Only fail a task that was refused | It is right, but an outage then costs every running frame its work. It stays as the second line of defence |
| Repeat a refused request in the dispatcher | It works for reads. A change that has timed out has an unknown outcome, and only the call that sent it can learn which |
| Stretch deadlines in the kernel, by a flag on the thread | Leases, verdicts, claims and races of holders each have a deadline loop of their own, and short deadlines that are meant would stretch too |
| A client whose timeout is a year | Chosen. Batches already did that, so their own deadline, `BatchDeadline`, could be deleted |

**What it took.** A deadline cannot be brought forward once a call has it, so three things needed their own ends.

- Work that outlives its client: guesses, releases of uploads and complaints keep 30 s (`never_for_ever`), and a gathered store ends once nobody waits for it.
- Waits on this machine that break a deadlock, such as a read of a caller's memory, keep 30 s too.
- A killed job waits 30 s for its last saves, or 10 minutes if its outputs' commit has begun, and then ends. Cancelling the saves there would have lost files that used to get 10 minutes, so the mount lingers for that long.

**Costs.** A job that reads a file whose holders are all down waits until they return or are removed, or until it is killed or out of time. So does its `wick run`, even after `wick down`.
The submission itself, and `wick wait`, still give up after 30 s.
