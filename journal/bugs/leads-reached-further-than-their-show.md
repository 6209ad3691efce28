# Leads reached further than their show

**Found by** a review of shows, before their release.

**Symptom.** A lead's retry or skip brought back the owner's cancelled jobs, which ran the lead's scripts with the owner's whole root. And if a show was renamed and another took its name, the leads of each got the jobs of both.

**Cause.** Only the tasks that an order named were bounded. A job knew its show only by name.

**Fix.** Before such an order, the cancelled tasks of the job and its descendants are marked as the lead's. Marking them as they come back would not do, since that also happens outside the order. If one cannot be bounded, the order is refused. The run service looks a new job's show up in the job's root, after it has answered, so that no job waits for it.

**Cost.** A retry or skip walks the descendants twice. Each job of a show costs a lookup and one more write of its record.

**Test.** `test_a_retry_gives_a_lead_nothing_through_a_cancelled_dependant`, the three after it, and `test_a_lead_gets_no_jobs_of_a_later_show_with_the_same_name`, in `tests/system/test_shows.py`.
