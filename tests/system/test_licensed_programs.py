"""A job can see its processor's identity, and reach the site's licence servers and nothing else."""

import json
import os
import socket
import socketserver
import subprocess
import threading
import unittest

from cluster import Cluster, ClusterTest, eventually

import wick

IDENTITY = """
import ctypes, fcntl, json, socket
def ask(operation, start, size):
    return list(fcntl.ioctl(socket.socket(), operation, b"card0".ljust(40, bytes(1)))[start:start + size])
name = socket.gethostname()
print(json.dumps([name, socket.getfqdn(), socket.gethostbyname(name), ctypes.CDLL(None).gethostid(),
                  open("/sys/class/net/card0/address").read(), ask(0x8927, 18, 6), ask(0x8915, 20, 4)]))
"""

CLIENT = """
import socket, sys
for place in sys.argv[1:]:
    server = socket.socket()
    host, port = place.split(":")
    if server.connect_ex((host, int(port))) != 0:
        print("unreachable")
        continue
    try:
        server.sendall(b"licence")
        server.shutdown(socket.SHUT_WR)
        print(server.makefile().read() or "closed")
    except OSError:
        print("closed")
"""

SERVER = """
import socket
listener = socket.create_server(("", 27000))
print(flush=True)
while True:
    with listener.accept()[0] as client:
        client.sendall(client.makefile("rb").read() + b" from " + client.getsockname()[0].encode())
"""

# A machine of its own, whose card leads nowhere.
MACHINE = """mount -t sysfs none /sys; ip link set lo up; hostname render7
    ip link add card0 address 02:11:22:33:44:55 type bridge; ip link set card0 up
    ip address add 10.9.8.7/24 dev card0; ip address add 10.9.8.1/32 dev lo; ip address add 10.9.8.2/32 dev lo
    printf '127.0.0.1 localhost\\n10.9.8.7 render7.studio.test render7\\n10.9.8.1 keys\\n' > hosts
    echo 'hosts: files' > lookups; mount --bind hosts /etc/hosts; mount --bind lookups /etc/nsswitch.conf
"""


class Echo(socketserver.BaseRequestHandler):
    def handle(self):
        self.server.clients.add(self)
        try:
            while piece := self.request.recv(65536):
                self.request.sendall(piece)
        finally:
            self.server.clients.remove(self)


class LicenceServers(ClusterTest):
    shape = {"processors": 1}

    @classmethod
    def start_server(cls):
        server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Echo, bind_and_activate=False)
        server.request_queue_size, server.daemon_threads, server.clients = 200, True, set()
        server.server_bind()
        server.server_activate()
        threading.Thread(target=server.serve_forever).start()
        cls.addClassCleanup(server.server_close)
        cls.addClassCleanup(server.shutdown)
        return server, f"127.0.0.1:{server.server_address[1]}"

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.server, cls.listed = cls.start_server()
        _, cls.unlisted = cls.start_server()
        stopped = cls.enterClassContext(socket.socket())
        stopped.bind(("127.0.0.1", 0))
        cls.stopped = f"127.0.0.1:{stopped.getsockname()[1]}"
        cls.cluster.configure(licence_servers=[cls.listed, cls.stopped, cls.listed])

    def reach(self, flags, *places):
        return self.cluster.text("run", *flags, "--", "python3", "-c", CLIENT, *places).split()

    def test_a_job_that_asks_reaches_those_that_are_listed(self):
        for _ in range(6):
            self.assertEqual(self.reach(["--licence-servers"], self.listed, self.unlisted, self.stopped),
                             ["licence", "unreachable", "closed"])
            self.assertEqual(self.reach([], self.listed), ["unreachable"])
        with wick.connect(self.cluster.dir) as w:
            process = w.spawn("p0", ["python3", "-c", CLIENT, self.listed], licence_servers=True)
            self.assertEqual(process.wait().stdout, b"licence\n")

    def test_every_byte_passes_on_many_connections_at_once(self):
        program = """if True:
            import os, socket, sys, threading
            from concurrent.futures import ThreadPoolExecutor
            def exchange(size):
                data = os.urandom(size)
                with socket.create_connection(sys.argv[1].split(":")) as server:
                    send = lambda: (server.sendall(data), server.shutdown(socket.SHUT_WR))
                    threading.Thread(target=send).start()
                    return server.makefile("rb").read() == data
            print(sum(ThreadPoolExecutor(100).map(exchange, [20 << 20] + [100_000] * 199)))"""
        self.assertEqual(self.cluster.text("run", "--licence-servers", "python3", "-c", program, self.listed),
                         "200")

    def test_its_connections_end_with_it(self):
        script = f"exec 3<> /dev/tcp/{self.listed.replace(':', '/')}; sleep 600"
        job = self.cluster.text("submit", "--licence-servers", "bash", "-c", script)
        eventually(lambda: self.server.clients)
        self.cluster.run("kill", job)
        eventually(lambda: not self.server.clients)

    def test_a_missing_or_wrong_setting_is_named(self):
        cluster = self.new_cluster().up(processors=1)
        self.assertIn("no licence_servers", cluster.error("run", "--licence-servers", "true", status=125))
        cluster.run("down")
        cluster.write_settings(licence_servers=["keys"])
        self.assertIn("not HOST:PORT", cluster.error("up"))
        cluster.write_settings(licence_servers=[])


class OwnMachine(unittest.TestCase):
    def on_machine(self, script):
        cluster = Cluster()
        self.addCleanup(cluster.delete)
        user = [] if os.geteuid() == 0 else ["--map-root-user"]
        done = subprocess.run(["unshare", *user, "--net", "--uts", "--pid", "--fork", "--kill-child",
                               "--mount-proc", "bash", "-ec", MACHINE + script], cwd=cluster.scratch,
                              env={**cluster.env, "IDENTITY": IDENTITY, "CLIENT": CLIENT, "SERVER": SERVER},
                              stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=180)
        self.assertEqual(done.returncode, 0, done.stderr)
        return done.stdout.splitlines()

    def test_the_real_identity_is_shown_only_to_a_job_that_asks(self):
        here, asking, with_network, *others = self.on_machine("""
            { wick up --processors 1; wick down; echo 'jobs_may_use_network = true' >> $WICK_DIR/wick.toml
              wick up; } > /dev/null
            python3 -c "$IDENTITY"
            wick run --real-identity -- python3 -c "$IDENTITY"
            wick run --real-identity --network -- python3 -c "$IDENTITY"
            for try in 1 2 3 4 5 6; do
              wick run --real-identity -- true
              wick run -- sh -c 'echo $(hostname | cut -c-3) $(grep -c : /proc/net/dev) $(ls /sys)'
              sleep .2
            done""")
        self.assertEqual(json.loads(here)[:3], ["render7", "render7.studio.test", "10.9.8.7"])
        self.assertEqual(json.loads(here)[4], "02:11:22:33:44:55\n")
        self.assertEqual([asking, with_network], [here] * 2)
        self.assertEqual(others, ["p0- 1 devices"] * 6)

    def test_a_licence_server_is_at_its_own_name_and_address(self):
        said = self.on_machine("""
            read < <(exec python3 -c "$SERVER")
            { wick up --processors 1; wick down
              echo 'licence_servers = ["keys:27000", "10.9.8.7:27000", "gone:1"]' >> $WICK_DIR/wick.toml
              wick up; } > /dev/null
            for flags in "" --real-identity; do
              wick run --licence-servers $flags -- /usr/bin/python3 -c "$CLIENT" \
                {keys,10.9.8.{1,7,2}}:27000 2>&1
            done""")
        self.assertEqual(said, ["licence from 10.9.8.1", "licence from 10.9.8.1", "licence from 10.9.8.7",
                                "unreachable", "wick: it exited with status 0. its processor cannot find the "
                                "licence server gone"] * 2)


if __name__ == "__main__":
    unittest.main()
