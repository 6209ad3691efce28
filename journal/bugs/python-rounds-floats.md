# Python rounded floats to six places

**Found by** the independent check of clients.

**Symptom.** `env={"EPSILON": 1e-7}` gave the job 0.000000.

**Cause.** Floats were formatted with `{:f}`, to keep exponents out of times.

**Fix.** They keep every digit, and still have no exponent.

**Cost.** None.

**Test.** `test_python_passes_on_every_digit_of_a_float` in tests/system/test_run_in_place.py.
