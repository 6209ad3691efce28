# GPUs

**Problem.** A sandbox had no card. `jobs_see` could show one, but to every job at once, and the queue knew nothing of it.

## Who keeps two tasks off one card

| Option | Verdict |
| --- | --- |
| The queue names the cards | It gives a silent processor's tasks up while they still run, so the processor must check anyway. The queue only counts |
| The keeper locks the device file | A namespace's first process closes its files before Linux kills the rest, so the lock goes too early. Opening a sleeping card is also slow |
| The task inherits that lock | Programs close what they inherit |
| A helper outside holds it | It can be killed with the node |
| **Ask Linux whether the namespace's first process has gone** | Chosen. Nothing has to survive but one line in `/dev/shm`, which names the last launcher |

The tests make a killed process linger by tracing it.

## Holding a processor

Leaving a whole processor to empty, as for cores, would idle its cores for as long as any GPU frame was queued. So only the cards are held until
enough are free, and then the rest. A card can therefore idle for the length of one task without a card.

Pre-emption stops the youngest tasks until there is room, which for a card would stop every younger task beside it. Those that still fit are now spared.

## Whether such a task is isolated

Its card is its own, but `nvidiactl` and `kfd` are common, and exist partly to share memory between processes. Nothing proves that a closed driver
carries no news of a change, so the task is not isolated. It loses commits behind it and the shared mount of sealed trees. That cost was not measured.

## What went wrong

- The first search trusted the type in `/dev`'s listing. A device that is bound over a file, as in a container, is listed as a file.
- No machine with a card could be had, so the list of common files is untried. That CUDA needs a writable `/proc` is from
  [others' reports](https://github.com/NVIDIA/OpenShell/issues/1486). It also lets such a task lower its own `oom_score_adj`.
