# `retention = "1M"` was one minute

**Found by** the independent check of the operator's tools.

**Symptom.** An operator who meant a month lost all history older than a minute.

**Cause.** Times were put in lower case before they were read.

**Fix.** A number with only a capital `M` is refused. `1H 30M` cannot mean months, and still works. A bare number is
still seconds.

**Cost.** `10M` must be written `10m`.

**Test.** `Amounts.ALoneCapitalMMayBeMonths`.
