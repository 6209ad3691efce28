# The test of flipped bits waited in vain for a mend

**Found by** a full run of the tests under AddressSanitizer, with a load average of 70 on 32 cores.

**Symptom.** `test_a_wiped_disk_and_flipped_bits_are_mended` saw no mend in 60 s. It did not fail again in 144 runs, half of
them under the sanitizer.

**Cause.** Not proved. A scrub passes every 20 s and reads every live chunk, so the likeliest cause is that the test damaged
none. It picks one random place in each volume, and a volume may end in zeros, or hold a second copy of a chunk that was sent
again on a starved machine.

**Fix.** The test also damages every stored copy of one piece of the file, and asserts that there is one. So a new failure
will tell the two causes apart. In the same run `RandomFaults.NamesKeepTheirPromises`, which only computes and took 85 s
without the sanitizer, reached the runner's 600 s. That was starvation, and nothing was changed for it.

**Cost.** None.

**Test.** `tests/system/test_files.py`.
