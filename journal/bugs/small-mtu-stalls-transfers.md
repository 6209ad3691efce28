# A small MTU stalls transfers

**Found by** the outside check of release 0.1.0.

**Symptom.** On a path with an MTU of 1,420 and some loss, large transfers stopped.

**Cause.** Full packets were fragmented, and the remains of lost ones filled Linux's memory for reassembly.

**Fix.** Packets fit an MTU of 1,280. With 2% loss, 200 MiB now takes 0.65 s at 1,420, and 0.53 s at 1,500.

**Cost.** More packets for the same bytes. A path below 1,280 still fragments, which `wick doctor` reports.

**Test.** tests/system/test_poor_links.py.
