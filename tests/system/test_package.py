"""The packages, away from the checkout and for a user who is not root: each does its part of the main job."""

import os
import re
import shutil
import subprocess
import sys
import unittest
from pathlib import Path

from cluster import BUILD, SANITIZED, SOURCE, Cluster, Word
from test_manual import blocks

NOBODY = 65534
CLIENT = "import wick; print(wick.__file__, wick.connect().submit(['./program']).wait().stdout.decode())"


@unittest.skipIf(SANITIZED, "packages are made from the optimised build")
class Packages(unittest.TestCase):
    home: Path
    env: dict[str, str]

    @classmethod
    def setUpClass(cls) -> None:
        cluster = Cluster()
        cls.addClassCleanup(cluster.close)
        cls.home = cluster.root
        subprocess.run([SOURCE / "packaging/pack", BUILD, cls.home], check=True, stdout=subprocess.DEVNULL)
        subprocess.run(["dpkg-deb", "--extract", *cls.home.glob("*.deb"), cls.home], check=True)
        cls.home.chmod(0o755)
        if os.geteuid() == 0:
            os.chown(cls.home, NOBODY, NOBODY)
        cls.env = {"HOME": str(cls.home), "WICK_DIR": str(cluster.dir),
                   "PATH": f"{cls.home}/usr/bin:/usr/bin"}

        cls.start_nodes("wick", "up", "--processors", "1")
        (cls.home / "program.c").write_text('int main() { __builtin_printf("rendered"); }\n')
        cls.as_user("wick", "put", "program.c", "/program.c")
        cls.as_user("wick", "run", "--", "gcc", "program.c", "-o", "program")

    @classmethod
    def start_nodes(cls, *command: Word) -> None:
        # Debian lets every user open /dev/fuse, but a container may not, so the cluster gets one that does.
        if os.geteuid() == 0:
            cls.as_root("unshare", "--mount", "sh", "-ec", f"""
                mkdir -p dev; mount -t tmpfs none dev; mknod -m 666 dev/fuse c 10 229
                mount --bind dev/fuse /dev/fuse
                setpriv --reuid {NOBODY} --regid {NOBODY} --clear-groups "$@" """, "sh", *command)
        else:
            cls.as_user(*command)

    @classmethod
    def as_root(cls, *command: Word, user: int | None = None, **env: str) -> str:
        done = subprocess.run([str(word) for word in command], cwd=cls.home, env={**cls.env, **env},
                              text=True, capture_output=True, user=user, group=user, timeout=1500)
        if done.returncode != 0:
            raise AssertionError(f"{command} failed:\n{done.stdout[-3000:]}{done.stderr[-3000:]}")
        return done.stdout

    @classmethod
    def as_user(cls, *command: Word, **env: str) -> str:
        return cls.as_root(*command, user=NOBODY if os.geteuid() == 0 else None, **env)

    def test_the_command_and_its_python_client(self) -> None:
        self.as_user("wick", "get", "/program", "fetched")
        self.assertEqual(self.as_user("./fetched"), "rendered")
        said = self.as_user("python3", "-c", CLIENT, PYTHONPATH="usr/lib/python3/dist-packages")
        self.assertIn("rendered", said)

    def test_a_plain_users_job_cannot_reach_the_nodes_program(self) -> None:
        self.assertEqual(self.as_user("sh", "-c", "wick run -- /proc/self/exe --version; echo $?"), "126\n")

    def test_a_plain_users_node_runs_jobs_from_a_path_with_a_newline(self) -> None:
        self.as_user("cp", "-r", "usr", "two\nlines")
        self.as_user("wick", "fault", "kill", "p0")
        self.start_nodes(self.home / "two\nlines/bin/wick", "node", "start", "p0")
        self.assertEqual(self.as_user("wick", "run", "--timeout", "60s", "--", "echo", "ran"), "ran\n")

    def test_a_plain_users_job_waits_for_an_undumpable_filter(self) -> None:
        program = "import ctypes, time; ctypes.CDLL(None).prctl(4, 0); time.sleep(1); print(input())"
        script = f"exec > >(exec python3 -c '{program}'); echo whole"
        self.assertEqual(self.as_user("wick", "run", "--", "bash", "-c", script), "whole\n")

    def test_a_plain_users_program_maps_their_mounts_index(self) -> None:
        look = "import os; os.stat('program.c'); print('memfd:index' in open('/proc/self/maps').read())"
        self.start_nodes("sh", "-ec", f"""mkdir studio; wick mount studio; trap 'wick unmount studio' EXIT
            env -C studio WICK_INDEX=$PWD/studio LD_PRELOAD=$PWD/usr/lib/wick/wick-desk.so \\
                python3 -c "{look}" > mapped""")
        self.assertEqual((self.home / "mapped").read_text(), "True\n")

    def test_the_dashboard_starts(self) -> None:
        script = "timeout --preserve-status 5 wick web --port 0"
        self.assertRegex(self.as_user("sh", "-c", script), r"^http://127.0.0.1:\d+/#token=")

    def test_a_ticket_can_be_piped_to_another_user(self) -> None:
        ticket = self.as_user("wick", "ticket", "workstation", "desk", "-")
        become = f"setpriv --reuid {NOBODY} --regid {NOBODY} --clear-groups" if os.geteuid() == 0 else ""
        join = f"{become} wick join - --dir desk --no-start --address 127.0.0.1:17447"
        self.assertIn("desk is a workstation", self.as_root("sh", "-c", f'echo "$T" | {join}', T=ticket))

    def test_the_manual_has_the_upgrade_steps_and_the_known_issues(self) -> None:
        self.assertIn("Upgrading from", self.as_user("cat", "usr/share/doc/wick/CHANGELOG.md"))
        self.assertIn("Known issues", self.as_user("cat", "usr/share/doc/wick/README.md"))

    def test_the_manuals_links_lead_somewhere(self) -> None:
        top = self.home / "usr/share/doc/wick"
        pages = [page for page in top.rglob("*.md")
                 if not {"journal", "bench"} & set(page.relative_to(top).parts)]
        self.assertGreater(len(pages), 10)
        dead = [(page.name, link) for page in pages
                for link in re.findall(r"\]\(([\w./-]+)[#)]", page.read_text())
                if not (page.parent / link).exists()]
        self.assertEqual(dead, [])

    def test_the_man_page_and_completion(self) -> None:
        page = self.as_user("man", "-l", "usr/share/man/man1/wick.1.gz")
        self.assertRegex(page, r"(?s)wick fault net.*--loss N\s+percent of packets")
        for words, wanted in [("sta", {"stat", "status"}), ("node st", {"start", "stop"}),
                              ("fault net --lo", {"--loss"}), ("cat /pro", {"/program", "/program.c"})]:
            offered = self.as_user("bash", "-c", f"""
                . usr/share/bash-completion/completions/wick
                COMP_WORDS=(wick {words}); COMP_CWORD={len(words.split())}
                _wick wick; echo "${{COMPREPLY[@]}}" """)
            self.assertEqual(set(offered.split()), wanted)

    def test_a_service_builds_with_the_cmake_package(self) -> None:
        self.as_user("cp", "-r", "usr/share/doc/wick/examples/licences", "licences")
        (self.home / "licences/CMakeLists.txt").write_text(blocks("install.md", "cmake"))
        self.as_user("cmake", "-S", "licences", "-B", "built", f"-DCMAKE_PREFIX_PATH={self.home}/usr")
        self.as_user("cmake", "--build", "built", "--parallel")
        taken = self.as_user("bash", "-ec", """
            coproc built/licences serve key 2
            trap 'kill $COPROC_PID' EXIT
            read -r -u "${COPROC[0]}" capability
            built/licences take "$capability" blade1""")
        self.assertEqual(taken, "1 of 2 seats taken\n")

    def check_pip(self, name: str, source: str | Path) -> None:
        target = self.home / name
        subprocess.run([sys.executable, "-m", "pip", "install", "--quiet", "--no-index", "--no-cache-dir",
                        "--target", target, source], check=True, cwd=self.home, capture_output=True)
        self.assertTrue((target / "wick/py.typed").exists())
        self.assertEqual(self.as_user("python3", "-c", CLIENT, PYTHONPATH=str(target)).split(),
                         [str(target / "wick/__init__.py"), "rendered"])

    def test_the_wheel(self) -> None:
        self.check_pip("from-wheel", next(self.home.glob("*.whl")))

    @unittest.skipUnless((SOURCE / ".git").exists() and shutil.which("git"), "this is no git checkout")
    def test_pip_from_a_git_url(self) -> None:
        self.check_pip("from-git", f"git+{SOURCE.as_uri()}")
