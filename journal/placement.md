# Warm caches break ties

Among equally loaded processors, the run service prefers one that lately ran the same user's program in the same
directory. [placement-random.patch](placement-random.patch) chooses among them at random instead.

`wick bench studio --duration 25s --jobs-per-minute 1200 --calls-per-second 2000`, on 200 processors of 2 slots and 10
workstations at 2% loss, on 12 cores of a busy machine, in the order shown. Job overhead in milliseconds:

| Placement | p50 | p99 | Renders' p99 | Control's p99 |
| --- | --- | --- | --- | --- |
| Warm | 62 | 367 | 95 | 513 |
| Random | 74 | 431 | 408 | 337 |
| Warm | 51 | 249 | 130 | 196 |
| Random | 56 | 335 | 377 | 29 |

The control shows that the machine's noise is as large as the overall p99, so that column proves nothing. Warm won the
median both times, and the renders' tail by a factor of three even though its runs were the noisier ones. The mount
did no prefetching at the time.

Warmth never outweighs load. Packing tasks onto a warm processor while another idles was not measured: a render uses
every core that it finds, and all of a processor's mounts share one loop.

## Which warm one

The first rule took the processor that had run such a job last
([patch](placement-latest-first.patch)). After each burst the coldest newcomer thus became the first choice. In 8 s of
the peak, 91 renders fell 32, 21, 19 and 19 on four processors, and each fetched the popular plates for itself. With the
earliest first they fall about 61, 15 and 3. The rare job that overflows now meets a colder cache, so this helps the
median and not the tail. The two were not timed against each other on a quiet machine.

## Machines first

With 700 processors on 40 machines, 487 jobs fell 126, 78, 75 and 58 on four machines, and 27 machines ran none. Each
processor had one slot and so was idle when chosen, but it shared two cores and a link with its neighbours. Processors
that call from one IP address now count as one machine, whose load is weighed first. That needed nothing new on the wire.
[placement-by-processor.patch](placement-by-processor.patch) goes back. Job overhead in milliseconds, p50 and p99:

| | The peak | Five times the jobs and the calls |
| --- | --- | --- |
| By processor | 48, 190; 41, 150 | 160, 1,400 |
| By machine (kept) | 46, 150; 49, 150 | 170, 530 |

It buys the tail under load. The median gains nothing, since more processors must now warm their caches.
