"""A declared log lacks the lines of a failed attempt, whose stamps stay."""

from cluster import known_bug
from mounts import MountTest, shell

FIRST = "echo first >> log"
SKIP = f"[ -e stamp ] || {{ {FIRST}; touch stamp; exit 1; }}; echo second >> log"
MANY = "mkdir -p tiles; touch $(seq -f tiles/%0200g 60)"  # Their paths are too much for a trail.


class RetriedLogs(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def retried(self, script, status):
        return self.job(script, "--output=log", "--retries=1", status=status).stderr.decode()

    def test_a_retry_that_trusts_a_stamp_fails_until_that_is_removed(self):
        for old in ("old", ""):
            shell(f"rm -f ./*; [ -z '{old}' ] || echo {old} > log", self.a)
            self.assertRegex(self.retried(SKIP, 125), f"appended to .*/log.* was dropped.*{self.name}/stamp")
            self.assertIn("unfinished", self.cluster.text("history", f"{self.name}/log"))
            self.job(SKIP, "--output=log", status=125)
            (self.a / "stamp").unlink()
            self.job(SKIP, "--output=log", status=1)
            shell("touch log", self.a)
            self.job(SKIP, "--output=log")
            self.assertEqual((self.b / "log").read_text().split(), f"{old} second".split())

    def test_so_it_does_whatever_the_stamp_is(self):
        for step in (f"[ -e new ] || {{ : > new; {FIRST}; }}",
                     f"[ -d new ] || {{ {FIRST}; mkdir new; }}",
                     f"grep -q done state || {{ {FIRST}; echo done >> state; }}",
                     f"grep -q done state || {FIRST}; echo done > state",
                     f"[ state -nt todo/a ] || {{ {FIRST}; touch state; }}",
                     f"for f in $(ls todo); do {FIRST}; rm todo/$f; done",
                     f"[ -e new ] || {FIRST}; touch new",
                     f"echo head >> log; touch state; [ -e new ] || {{ {FIRST}; touch new; }}"):
            with self.subTest(step):
                shell("rm -rf ./*; mkdir todo; touch todo/a; echo > state; touch -d 2000-01-01 state", self.a)
                self.retried(f"{step}; [ $WICK_ATTEMPT = 2 ] || exit 1; echo second >> log", 125)

    def test_a_retry_that_does_everything_again_succeeds(self):
        for step in ("mkdir -p out; echo x > out/frame",
                     "echo x > /tmp/x; cp /tmp/x frame; cat frame",
                     "rm -rf scratch; mkdir scratch; echo x > scratch/a",
                     "echo x > $(mktemp -d ./XXXXXX)/a",
                     "ls; t=$(mktemp ./XXXXXX); echo x > $t; mv $t frame",
                     "flock lock true; mkdir turn; rmdir turn",
                     "[ ! -d w ] || rm -r w; mkdir w; echo x > w/a",
                     "chmod +x tool; ./tool"):
            with self.subTest(step):
                shell("rm -rf ./*; echo : > tool", self.a)
                self.retried(f"echo $WICK_ATTEMPT >> log; {step}; [ $WICK_ATTEMPT = 2 ]", 0)
                self.assertEqual((self.b / "log").read_text(), "2\n")

    def test_so_does_one_that_uses_what_was_made_before_the_first_line(self):
        (self.a / "helper.py").write_text("x = 1")
        self.retried("mkdir -p cache; python3 -Ec 'import helper'; echo $WICK_ATTEMPT >> log; "
                     "[ $WICK_ATTEMPT = 2 ]", 0)
        self.assertTrue((self.b / "__pycache__").exists())

    def test_so_does_one_that_trusts_a_stamp_but_writes_the_same_lines(self):
        self.retried(f"{FIRST}; [ -e stamp ] || {{ touch stamp; exit 1; }}; echo second >> log", 0)
        self.assertEqual((self.b / "log").read_text(), "first\nsecond\n")

    def test_so_does_one_that_ignores_more_files_than_a_trail_holds(self):
        self.retried(f"echo $WICK_ATTEMPT >> log; [ $WICK_ATTEMPT = 2 ] || {{ {MANY}; exit 1; }}", 0)
        self.assertEqual((self.b / "log").read_text(), "2\n")

    def test_a_stamp_that_comes_after_so_many_still_counts(self):
        for step in (f"[ -e new ] || {{ {FIRST}; touch new; }}", f"[ -d new ] || {{ {FIRST}; mkdir new; }}",
                     f"[ ! -e todo ] || {{ {FIRST}; rm todo; }}"):
            with self.subTest(step):
                shell("rm -rf ./*; touch todo", self.a)
                self.retried(f"echo head >> log; {MANY}; {step}; [ $WICK_ATTEMPT = 2 ]", 125)

    def test_even_one_that_has_no_time(self):
        more = MANY.replace("60", "61 120")
        for step in (f"[ ! -e todo ] || {{ {FIRST}; rm tiles/*; rm todo; }}",
                     f"ls stamps | grep -q new || {{ {FIRST}; {more}; touch stamps/new; }}"):
            with self.subTest(step):
                shell(f"rm -rf ./*; {MANY}; mkdir stamps; touch todo", self.a)
                self.retried(f"{step}; echo second >> log; [ $WICK_ATTEMPT = 2 ]", 125)

    def test_and_if_the_trails_of_other_frames_have_left_no_room(self):
        many = "touch $(seq -f %0200g-{frame} 36)"
        self.job(f"{FIRST}; {many}; exit 1", "--output=log", "--frames=1-33", status=1)
        self.retried(f"[ -e new ] || {{ {FIRST}; touch new; {MANY}; exit 1; }}; echo second >> log", 125)

    @known_bug("a stamp that its tester rewrites or writes in cannot be told from a frame or its folder")
    def test_a_stamp_that_is_used_again_counts_too(self):
        statuses = []
        for step in (f"[ -e new ] || {FIRST}; : > new", f"[ -d new ] || {FIRST}; mkdir -p new; : > new/a",
                     f"! mkdir new || {FIRST}"):
            shell("rm -rf ./*", self.a)
            script = f"{step}; [ $WICK_ATTEMPT = 2 ] || exit 1; echo second >> log"
            statuses.append(self.job(script, "--output=log", "--retries=1", status=None).returncode)
        self.assertEqual(statuses, [125] * 3)

    @known_bug("a stamp that came before a log's first line cannot be told from a cache")
    def test_and_one_that_came_before_the_first_line(self):
        script = f"[ -e new ] || {{ echo x > new; {FIRST}; exit 1; }}; echo second >> log"
        status = self.job(script, "--output=log", "--retries=1", status=None).returncode
        self.assertEqual(status, 125)

    @known_bug("a stamp that did not fit in the trail is missed if the retry changes as many names")
    def test_and_one_after_many_files_if_the_retry_makes_more(self):
        script = (f"echo head >> log; {MANY}; [ -e new ] || {{ {FIRST}; touch new; exit 1; }}; "
                  "touch a b c; echo second >> log")
        status = self.job(script, "--output=log", "--retries=1", status=None).returncode
        self.assertEqual(status, 125)

    def status_of_retry(self, step):
        script = f"echo head >> log; {step}; [ $WICK_ATTEMPT = 2 ] || exit 1; echo second >> log"
        return self.job(script, "--output=log", "--retries=1", status=None).returncode

    @known_bug("a removed stamp that did not fit in the trail is missed if the retry changes many names")
    def test_and_a_removal_after_many_files_that_the_retry_rewrites(self):
        shell(f"{MANY}; touch todo", self.a)
        status = self.status_of_retry(f"{MANY}; [ ! -e todo ] || {{ {FIRST}; rm todo; }}")
        self.assertEqual(status, 125)

    @known_bug("a stamp that is read under another name does not count as read")
    def test_and_a_stamp_that_is_moved_aside_to_be_read(self):
        shell("echo 0 > state", self.a)
        status = self.status_of_retry(f"t=old$WICK_ATTEMPT; mv state $t; grep -q 1 $t || {FIRST}; "
                                      "echo 1 > state; rm $t")
        self.assertEqual(status, 125)

    @known_bug("a change of mode is no stamp")
    def test_and_a_mode(self):
        shell("echo x > state", self.a)
        status = self.status_of_retry(f"[ $(stat -c %a state) = 444 ] || {{ {FIRST}; chmod 444 state; }}")
        self.assertEqual(status, 125)

    @known_bug("reading a file that the failed attempt has emptied does not count")
    def test_and_a_list_that_was_emptied(self):
        shell("echo first > todo", self.a)
        status = self.status_of_retry("while read line; do echo $line >> log; done < todo; : > todo")
        self.assertEqual(status, 125)
