"""Whatever the dashboard shows is current, or is marked as out of date."""

import select
import signal
import socket
import socketserver
import threading
from contextlib import suppress

from browser import Browser
from cluster import ClusterTest, eventually
from dashboard import Dashboard, submit

import wick

MARKED = ("return [...document.querySelectorAll('main, main *')].filter((each) => each.checkVisibility() &&"
          " getComputedStyle(each, '::after').content.includes('Out of date')).map((each) => each.id)")


class Relay(socketserver.BaseRequestHandler):
    def handle(self):
        with suppress(OSError), socket.create_connection(self.server.target) as far:
            while True:
                for source in select.select([self.request, far], [], [])[0]:
                    if not (data := source.recv(65536)):
                        return
                    if data.startswith(self.server.stalled):
                        self.server.flowing.wait()
                    (far if source is self.request else self.request).sendall(data)


class Proxy(socketserver.ThreadingTCPServer):
    """Holds back the requests that begin with `stalled`, unless it is `flowing`."""
    daemon_threads = True

    def __init__(self, target, stalled):
        super().__init__(("127.0.0.1", 0), Relay)
        self.target, self.stalled, self.flowing = target, stalled, threading.Event()
        self.flowing.set()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def close(self):
        self.flowing.set()
        self.shutdown()
        self.server_close()


class Freshness(ClusterTest):
    shape = {"processors": 0}

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.browser = Browser()
        cls.addClassCleanup(cls.browser.close)

    def open(self, cluster):
        web = Dashboard(cluster)
        self.addCleanup(web.close)
        self.browser.open(web.url)
        self.browser.wait_for("#servers", "s2")
        return web

    def tearDown(self):
        self.assertEqual(self.browser.complaints(), [])

    def search(self, field, text):
        self.browser.click(field)
        self.browser.type(text)

    def await_marks(self, *parts):
        eventually(lambda: set(self.browser.run(MARKED)) == set(parts), 60, f"marks on just {parts}")

    def test_a_long_search_follows_its_jobs(self):
        with wick.connect(self.cluster.dir) as w:
            jobs = [w.submit(["true"], name=f"many{number:03}", paused=True) for number in range(105)]
            self.open(self.cluster)
            self.search("#job-words", "many")
            self.browser.click("#more-jobs")
            self.browser.wait_for("#job-list", "many000")
            for job in (jobs[0], jobs[-1]):
                job.kill()
        eventually(lambda: self.browser.text("#job-list").count("killed") == 2, 60)

    def test_a_stopped_cluster_leaves_no_panel_unmarked(self):
        cluster = self.new_cluster().up()
        submit(cluster, "shot", "true", "--paused")
        self.open(cluster)
        self.search("#job-words", "s")
        for part in ("#job-list", "#job-name"):
            self.browser.wait_for(part, "shot")
        cluster.run("down")
        self.await_marks("jobs", "job", "names")
        row, clock = self.browser.text("#job-list"), self.browser.text("#clock")
        eventually(lambda: self.browser.text("#clock") != clock)
        self.assertEqual(self.browser.text("#job-list"), row)

    def test_a_paused_server_is_noticed_while_the_question_is_still_open(self):
        web = self.open(self.cluster)
        self.browser.run("AbortSignal.timeout = () => new AbortController().signal")
        web.process.send_signal(signal.SIGSTOP)
        self.addCleanup(web.process.send_signal, signal.SIGCONT)
        self.browser.wait_for("#health", "does not answer")
        self.await_marks("board")
        web.process.send_signal(signal.SIGCONT)
        self.await_marks()

    def test_a_proxy_that_stalls_one_panel_has_that_one_marked(self):
        web = self.open(self.cluster)
        proxy = Proxy((web.host, web.port), b"GET /api/list")
        self.addCleanup(proxy.close)
        self.browser.open(f"http://127.0.0.1:{proxy.server_address[1]}/#token={web.token}")
        self.cluster.run("mkdir", "/listed")
        self.browser.wait_for("#entries", "listed")
        proxy.flowing.clear()
        self.await_marks("names")
        proxy.flowing.set()
        self.await_marks()

    def test_a_whole_user_name_finds_only_that_user(self):
        for user in ("ann", "anna"):
            login = {"WICK_LOGIN": self.cluster.text("user", "add", user)}
            submit(self.cluster, f"by-{user}.", "true", "--paused", env=login)
        self.open(self.cluster)
        self.search("#job-user", "ann")
        self.browser.wait_for("#job-list", "by-ann.")
        self.assertNotIn("by-anna.", self.browser.text("#job-list"))

    def test_a_link_shows_its_own_job_or_why_not(self):
        first = self.cluster.text("submit", "--paused", "--name", "linked", "--", "true")
        number = self.cluster.json("jobs")["jobs"][-1]["id"]
        submit(self.cluster, "newer", "true", "--paused")
        web = self.open(self.cluster)
        self.browser.wait_for("#job-name", "newer")
        self.browser.send("/url", {"url": f"{web.url}&job={number}"})
        self.browser.wait_for("#job-name", "linked")
        for verb in ("kill", "destroy"):
            self.cluster.run(verb, first)
        self.browser.wait_for("#job-name", f"Job {number}")
        self.assertEqual(self.browser.text("#job-key"), "")
        self.browser.open(f"{web.url}&job=99999")
        self.browser.wait_for("#job-name", "Job 99999")
        self.assertTrue(self.browser.text("#job-why"))

    def test_a_missing_disk_shows_on_its_servers_tile_and_by_touch(self):
        cluster = self.new_cluster()
        cluster.run("up", "--processors", 0, "--disks", 2)
        self.open(cluster)
        (cluster.data("s0") / "disk1").rename(cluster.scratch / "unmounted")
        self.browser.wait_for("#servers", "! s0")
        box = self.browser.run("return document.querySelector('#servers li').getBoundingClientRect()")
        steps = [{"type": "pointerMove", "x": int(box["x"]) + 6, "y": int(box["y"]) + 6},
                 {"type": "pointerDown", "button": 0}, {"type": "pointerUp", "button": 0}]
        self.browser.send("/actions", {"actions": [
            {"type": "pointer", "id": "finger", "parameters": {"pointerType": "touch"}, "actions": steps}]})
        self.browser.wait_for("#tip", "disk1")

    def test_a_wrong_token_is_called_wrong(self):
        web = self.open(self.cluster)
        self.browser.run("sessionStorage.clear()")
        self.browser.open(web.url.split("#")[0])
        self.browser.wait_for("#sign-in", "needs its token")
        self.assertNotIn("not valid", self.browser.text("#sign-in"))
        self.search("#token", "wrong\ue007")
        self.browser.wait_for("#sign-in", "not valid")
