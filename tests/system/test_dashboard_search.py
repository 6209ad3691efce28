"""Finding one job among 300, on a telephone and on a laptop, and what the page says while it waits."""

import os
from pathlib import Path

from browser import Browser
from cluster import ClusterTest, eventually
from dashboard import Dashboard

import wick

RUNNING, BROKEN = "seq010_sh250_lighting_v003", "seq020_sh040_comp_v012"
CUT_OFF = ("return [...document.querySelectorAll(arguments[0])].filter((each) => each.scrollWidth >"
           " each.clientWidth + 1 || each.getBoundingClientRect().right > innerWidth).length")


class Search(ClusterTest):
    shape = {"processors": 1}

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        w = wick.connect(cls.cluster.dir)
        script = "echo log of {frame}; [ $(({frame} % 4)) != 0 ]"
        w.submit(["sh", "-c", script], frames="1-9", name=BROKEN).wait(60)
        running = w.submit(["sleep", "600"], name=RUNNING)
        eventually(lambda: running.status().state == "running")
        login = {"WICK_LOGIN": cls.cluster.text("user", "add", "marguerite")}
        cls.cluster.run("submit", "--paused", "--name", "seq030_sh010_fx_v001", "--", "true", env=login)
        for shot in range(300):
            w.submit(["true"], name=f"seq040_sh{shot:03}_anim_v001", paused=True)
        cls.browser = Browser()
        cls.addClassCleanup(cls.browser.close)
        cls.web = Dashboard(cls.cluster)
        cls.addClassCleanup(cls.web.close)

    def open(self, width):
        self.browser.resize(width, 1800 if width < 600 else 900)
        self.browser.open(self.web.url)
        self.browser.wait_for("#job-list", RUNNING)

    def find(self, words="", user="", state=""):
        self.browser.run("['job-words', 'job-user', 'job-state'].forEach((id, at) => {"
                         " const field = document.getElementById(id); field.value = arguments[at];"
                         " field.dispatchEvent(new Event('input', { bubbles: true })); })",
                         words, user, state)
        eventually(lambda: "Searching" not in self.browser.text("#job-list"))
        return self.browser.run("return [...document.querySelectorAll('#job-list .name > bdi')]"
                                ".map((name) => name.textContent)")

    def test_search_and_failed_frames_at_both_widths(self):
        for width in (390, 1280):
            self.open(width)
            self.assertEqual(self.find("SH007 anim"), ["seq040_sh007_anim_v001"])
            self.assertEqual(self.find(user="margu"), ["seq030_sh010_fx_v001"])
            self.assertEqual(self.find(state="running"), [RUNNING])
            self.assertEqual(self.find("nothing"), [])
            self.assertEqual(len(self.find(state="any")), 100)
            self.browser.click("#more-jobs")
            self.browser.wait_for("#job-list", "seq040_sh100_anim_v001")
            self.assertEqual(self.find(state="failed"), [BROKEN])
            self.browser.click("#job-list button", BROKEN)
            self.browser.wait_for("#failed-title", "2 failed")
            self.assertEqual(self.browser.text("#failed-frames").split(), ["4", "8"])
            self.browser.click("#failed-frames button", "8")
            self.browser.wait_for("#log", "log of 8")
            self.find()
            whole = "#health, #job-list .name, #job-name, #job-id, #job-why, #log-note, #job-search"
            self.assertEqual(self.browser.run(CUT_OFF, whole), 0)
            self.assertGreater(self.browser.run("return document.getElementById('health').clientWidth"), 300)
            if folder := os.environ.get("WICK_SCREENSHOTS"):
                Path(folder, f"{width}.png").write_bytes(self.browser.screenshot())

    def test_a_slow_reply_leaves_nothing_under_the_wrong_title(self):
        self.open(1280)
        self.find(state="failed")
        self.browser.click("#job-list button", BROKEN)
        self.browser.wait_for("#log", "log of 4")
        self.browser.run("window.fetch = () => new Promise(() => {})")
        self.browser.click("#failed-frames button", "8")
        self.assertEqual([self.browser.text(part) for part in ("#log-title", "#log-note", "#log")],
                         ["Frame 8", "", "Loading…"])

    def test_a_search_has_no_time_limit_as_a_whole(self):
        # Each of its three questions outlasts every time limit that began before the last was asked.
        self.open(1280)
        self.browser.run("""
            let [older, newer] = [[], []];
            AbortSignal.timeout = () => newer[newer.push(new AbortController()) - 1].signal;
            const usual = window.fetch;
            window.fetch = async (url, options) => {
              if (!url.startsWith('api/jobs?')) return usual(url, { headers: options.headers });
              for (const limit of older) limit.abort();
              [older, newer] = [newer, []];
              const next = { 0: 2e6, 2e6: 1e6 }[/before=(\\d+)/.exec(url)[1]];
              return next ? Response.json({ jobs: [], next }) : usual(url, options);
            };""")
        self.assertEqual(self.find("SH007 anim"), ["seq040_sh007_anim_v001"])

    def test_work_that_no_processor_can_take_is_a_trouble(self):
        self.open(1280)
        eventually(lambda: self.browser.text("#health") == "job 1 failed")
        w = wick.connect(self.cluster.dir)
        w.drain("p0")
        job = w.submit(["true"])
        self.browser.wait_for("#health", "1 job that no processor can take")
        w.drain("p0", undo=True)
        job.kill()
        eventually(lambda: self.browser.text("#health") == "job 1 failed")
