# Pre-emption kills a task over and over

**Found by** the independent check of jobs.

**Symptom.** A bystander was stopped and started four times a second, for a job that could not start.

**Cause.** Pre-emption counted on units that the scheduler was keeping for a later rush. A like loop arose when one
victim gave up a slot while another still held the units, and for a service in its pause between starts.

**Fix.** A job stops nothing for a limit or a processor that is kept for a job ahead of it, or while it is pausing. The
slots and units of its victims are kept for it until the last has gone.

**Cost.** A freed slot may idle for a victim's grace period.

**Test.** `NeedlessStops.*`.
