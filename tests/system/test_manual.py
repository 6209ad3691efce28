"""Runs the commands that the manual shows."""

import random
import re
import subprocess
import sys
from pathlib import Path

from cluster import BUILD, SOURCE, Cluster, ClusterTest, witnesses_in_memory

PAGES = [*SOURCE.glob("*.md"), *SOURCE.glob("docs/**/*.md"), SOURCE / "bench/README.md"]
MENTION = re.compile(r"(?:^|`|\$ |\$\(|  )wick ([a-z].*?)(?=`| -- |  | #|[);|\\]|$)", re.M)


def blocks(page: str, language: str) -> str:
    found = re.findall(rf"^```{language}\n(.*?)^```", (SOURCE / "docs/guide" / page).read_text(), re.M | re.S)
    assert found, f"{page} shows no {language}"
    return "".join(found)


def anchors(page: Path) -> set[str]:
    """As Markdown's viewers make them from its headings."""
    prose = re.sub(r"^```.*?^```", "", page.read_text(), flags=re.M | re.S)
    headings = re.findall(r"^#+ (.*)", prose, re.M)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


class Manual(ClusterTest):
    shape = None

    def follow(self, cluster: Cluster, *command: str) -> None:
        done = subprocess.run(command, env=cluster.env, cwd=cluster.scratch, text=True, timeout=300,
                              stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        self.assertEqual(done.returncode, 0, done.stdout)

    def test_the_demo(self) -> None:
        cluster = self.new_cluster()
        cluster.env["TMPDIR"] = str(cluster.root)
        self.follow(cluster, str(SOURCE / "examples/demo/run"), "results")
        self.assertEqual(witnesses_in_memory(cluster.root), [])

    def test_a_benchmark_leaves_no_witnesses(self) -> None:
        cluster, other = self.new_cluster(), self.new_cluster().up()
        program = ("import pathlib, rivals\n"
                   "with rivals.Wick(pathlib.Path.cwd()) as wick: wick.start()")
        cluster.env.update(PYTHONPATH=str(SOURCE / "bench"), PYTHONDONTWRITEBYTECODE="1",
                           WICK_BUILD=str(BUILD))
        self.follow(cluster, sys.executable, "-c", program)
        self.assertEqual(witnesses_in_memory(cluster.root), [])
        self.assertEqual(len(witnesses_in_memory(other.root)), 3)

    def test_getting_started(self) -> None:
        python = f'python3() {{ "{sys.executable}" "$@"; }}\n'
        self.follow(self.new_cluster(), "bash", "-exc", python + blocks("getting-started.md", "sh"))

    def test_your_first_show(self) -> None:
        self.follow(self.new_cluster(), "bash", "-exc", blocks("first-show.md", "sh"))

    def test_the_python_client(self) -> None:
        self.follow(self.new_cluster().up(processors=1), sys.executable, "-c", blocks("python.md", "python"))

    def test_running_a_cluster(self) -> None:
        """Each machine that the page names is a folder and a loopback address."""
        script = blocks("cluster.md", "sh")
        machines = {name: self.new_cluster() for name in sorted(set(re.findall(r"# on (\w+)", script)))}
        udp_port = random.randrange(10000, 30000)
        for number, (name, machine) in enumerate(machines.items(), 1):
            arrival = f"WICK_DIR={machine.dir} at=127.0.8.{number}:{udp_port}\n"
            script = script.replace(f"# on {name}\n", arrival)
        script = re.sub(r"^wick (found|join) .*", r"\g<0> --address $at", script, flags=re.M)
        self.follow(machines["vault1"], "bash", "-exc", script)

    def test_every_command_and_option_that_it_names_exists(self) -> None:
        cluster = self.new_cluster()
        names = re.findall(r"^  ([a-z]+(?: [a-z-]+)?)  ", cluster.text("--help"), re.M)
        helps = {name: cluster.text(*name.split(), "--help") for name in names}
        unknown = []
        for page in PAGES:
            for words in MENTION.findall(page.read_text()):
                known = [text for name, text in helps.items()
                         if f"{words} ".startswith(f"{name} ") or name.startswith(f"{words} ")]
                offered = re.findall(r"--[a-z-]+", "".join(known))
                if not known or not set(re.findall(r"(?<=[ \[])--[a-z-]+", words)) <= set(offered):
                    unknown.append(f"{page.name}: wick {words}")
        self.assertEqual(unknown, [])

    def test_its_links_lead_somewhere(self) -> None:
        broken = []
        for page in [*PAGES, *SOURCE.glob("journal/*.md")]:
            for file, anchor in re.findall(r"\]\(([\w./-]*)(?:#([^)]*))?\)", page.read_text()):
                target = page.parent / (file or page.name)
                if not target.exists() or (anchor and anchor not in anchors(target)):
                    broken.append(f"{page.name}: {file}#{anchor}")
        self.assertEqual(broken, [])
