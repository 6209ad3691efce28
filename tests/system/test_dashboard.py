"""The page of `wick web`, used with a mouse and keys in headless Chromium."""

import subprocess
from typing import ClassVar

from browser import Browser
from cluster import ClusterTest, eventually
from dashboard import ODD_NAME, ODD_NAME_SHOWN, Dashboard, save, submit

ENTER = "\ue007"
RIGHT = "\ue014"
FRAME_PITCH = 30
ORANGE, BLUE = [200, 100, 0], [0, 50, 250]


def two_colours(header: bytes, left: bytes, right: bytes) -> bytes:
    return header + (left * 32 + right * 32) * 16


class Page(ClusterTest):
    shape = {"processors": 2}
    browser: ClassVar[Browser]

    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        cls.browser = Browser()
        cls.addClassCleanup(cls.browser.close)

    def setUp(self) -> None:
        self.web = Dashboard(self.cluster)
        self.addCleanup(self.web.close)
        self.browser.open(self.web.url)
        self.browser.wait_for("#health", "All is well")

    def tearDown(self) -> None:
        self.assertEqual(self.browser.complaints(), [])

    def test_the_token_leaves_the_address_bar_and_can_be_pasted(self) -> None:
        self.assertNotIn(self.web.token, self.browser.run("return location.href"))
        self.browser.run("sessionStorage.clear()")
        self.browser.wait_for("#sign-in", "needs its token")
        self.assertEqual(self.browser.text("#board"), "")
        self.browser.click("#token")
        self.browser.type(f" {self.web.token} {ENTER}")
        self.browser.wait_for("#servers", "s2")

    def test_old_news_is_marked(self) -> None:
        self.web.close()
        self.browser.wait_for("#health", "does not answer")
        self.assertTrue(self.browser.text("#board.stale"))

    def test_the_plots_have_figures_and_lines(self) -> None:
        eventually(lambda: "–" not in self.browser.text("#plots"))
        self.assertRegex(self.browser.text("#plots"), r"(?s)Call rate.*[1-9][\d,.]*/s.*Latency.*iB\s+free")
        eventually(lambda: self.browser.run(
            "return [...document.querySelectorAll('.plot canvas')].every((plot) => plot.getContext('2d')"
            "  .getImageData(0, 0, plot.width, plot.height).data"
            "  .some((value, at, all) => at % 4 == 2 && value > 200 && all[at + 1] > 128))"))

    def test_the_pool_shows_load_and_state(self) -> None:
        def is_red() -> bool:
            red, _, blue = self.browser.pixel("#processors", 10, 10)
            return red > 2 * blue
        idle = self.browser.pixel("#processors", 10, 10)
        job = submit(self.cluster, "filler", "sleep 600", "--frames", "1-4")
        self.browser.wait_for("#pool-key", "2 full")
        self.assertGreater(self.browser.pixel("#processors", 10, 10)[2], 2 * idle[2])
        self.browser.point("#processors")
        self.assertRegex(self.browser.text("#tip"), r"(?s)^p0.*Slots busy\s+2 of 2")
        self.cluster.run("kill", job)
        self.cluster.run("fault", "kill", "p0")
        self.addCleanup(self.cluster.run, "node", "start", "p0")
        eventually(is_red)
        self.browser.wait_for("#health", "p0 down")
        self.browser.wait_for("#tip", "down")

    def test_frames_and_their_live_logs(self) -> None:
        script = ("echo '<b>frame {frame}</b> try' $WICK_ATTEMPT; [ {frame} != 11 ] || exit 3;"
                  "until [ -e more ]; do sleep .1; done; echo halfway >&2;"
                  "until [ -e end ]; do sleep .1; done")
        job = submit(self.cluster, ODD_NAME, script, "--frames", "10-12", "--retries", 1)
        self.addCleanup(self.cluster.run, "destroy", job)  # Its failure would stay a trouble.
        self.browser.click("#job-list button", ODD_NAME_SHOWN)
        self.browser.wait_for("#job-name", ODD_NAME_SHOWN)
        self.browser.wait_for("#log", "<b>frame 10</b> try 1")
        save(self.cluster, "/more", b"")
        self.browser.wait_for("#log", "halfway")
        self.assertIn("running", self.browser.text("#log-note"))

        self.browser.click("#frames", x=FRAME_PITCH + 6)
        save(self.cluster, "/end", b"")
        self.browser.wait_for("#log", "<b>frame 11</b> try 2")
        self.browser.wait_for("#log-note", "exit status 3")
        self.browser.wait_for("#job-key", "1 failed")
        self.browser.type(RIGHT)
        self.browser.wait_for("#log", "frame 12")
        self.browser.click("#frames", x=FRAME_PITCH + 6)
        self.browser.click("#attempts button", "Attempt 1")
        self.browser.wait_for("#log", "<b>frame 11</b> try 1")
        self.browser.wait_for("#job-list", "2 / 3")
        self.assertEqual(self.browser.run("return document.querySelectorAll('main img, main b').length"), 0)

    def test_pictures_of_each_format(self) -> None:
        def converted(program: str) -> bytes:
            return subprocess.run([program], input=ppm, capture_output=True, check=True).stdout

        def wide(colour: list[int]) -> bytes:
            return b"".join((value * 4).to_bytes(2) for value in colour)
        ppm = two_colours(b"P6\n# a comment\n64 16\n255\n", bytes(ORANGE), bytes(BLUE))
        pictures = {"a.ppm": ppm, "b.png": converted("pnmtopng"), "c.JPG": converted("pnmtojpeg"),
                    "deep.ppm": two_colours(b"P6 64 16 1020 ", wide(ORANGE), wide(BLUE)),
                    "plain.ppm": two_colours(b"P3 64 16 255\n", b"200 100 0\n", b"0 50 250 ")}
        broken = [("short.ppm", ppm[:-1], "cut short"), ("svg.png", b"<svg/>", "is no PNG"),
                  ("vast.ppm", b"P6 99999 99999 255 ", "cannot be shown")]
        self.cluster.run("mkdir", "/frames")
        self.browser.click("#entries button", "frames")
        self.browser.wait_for("#entries", "is empty")
        for name, contents, *_ in [*broken, *pictures.items()]:
            save(self.cluster, f"/frames/{name}", contents)
        self.browser.wait_for("#caption", "plain.ppm")  # The newest, unasked.
        for name in pictures:
            self.browser.click("#entries button", name)
            self.browser.wait_for("#caption", f"{name} · 64 × 16")
            seen = self.browser.pixel("#preview canvas", 8, 8) + self.browser.pixel("#preview canvas", 56, 8)
            for got, wanted in zip(seen, ORANGE + BLUE):
                self.assertAlmostEqual(got, wanted, delta=6 if name == "c.JPG" else 0, msg=name)
        eventually(lambda: self.browser.run("return document.querySelectorAll('.thumb canvas').length") == 5)
        for name, _, why in broken:
            self.browser.click("#entries button", name)
            self.browser.wait_for("#preview", why)

    def test_odd_names_and_contents_stay_text(self) -> None:
        page = "<script>document.title = 'run'</script><h1>large</h1>"
        self.cluster.run("mkdir", b"/" + ODD_NAME)
        save(self.cluster, b"/%s/%s.html" % (ODD_NAME, ODD_NAME), page.encode())
        self.browser.click("#entries button", ODD_NAME_SHOWN)
        self.browser.wait_for("#path", ODD_NAME_SHOWN)
        self.browser.click("#entries button", ODD_NAME_SHOWN + ".html")
        self.browser.wait_for("#preview", page)
        self.assertEqual(self.browser.run("return document.querySelectorAll('main :is(img, h1)').length"), 0)
        self.browser.send("/refresh", {})
        self.browser.wait_for("#path", ODD_NAME_SHOWN)
