"""Open bugs of the relay that takes jobs to licence servers, which the README describes."""

import select
import socket

from cluster import ClusterTest, known_bug
from test_licensed_programs import CLIENT

# It gives the first server up 64 times, and then tries the second.
IMPATIENT = """
import contextlib, socket, sys
silent, live = (place.split(":") for place in sys.argv[1:])
for _ in range(64):
    with contextlib.suppress(OSError), socket.create_connection(silent, 0.05) as server:
        server.recv(1)
with contextlib.suppress(OSError), socket.create_connection(live, 3) as server:
    server.recv(1)
"""


class KnownLicenceBugs(ClusterTest):
    shape = None

    def start(self, *servers):
        """A cluster that lists these sockets as its licence servers, and their addresses."""
        places = ["%s:%d" % server.getsockname() for server in servers]
        cluster = self.new_cluster().up(processors=1)
        cluster.configure(licence_servers=places)
        return cluster, places

    @known_bug("the relay accepts a connection to a licence server that is down")
    def test_a_dead_server_is_unreachable(self):
        dead = self.enterContext(socket.socket())
        dead.bind(("127.0.0.1", 0))
        cluster, places = self.start(dead)
        self.assertEqual(cluster.text("run", "--licence-servers", "python3", "-c", CLIENT, *places),
                         "unreachable")

    @known_bug("abandoned connections to a silent licence server use up a job's 64")
    def test_a_silent_server_does_not_block_a_live_one(self):
        # Linux drops what comes for a listener whose queue is full.
        silent, live = (self.enterContext(socket.create_server(("127.0.0.1", 0), backlog=0)) for _ in "12")
        self.enterContext(socket.create_connection(silent.getsockname()))
        cluster, places = self.start(silent, live)
        cluster.run("run", "--licence-servers", "python3", "-c", IMPATIENT, *places)
        self.assertTrue(select.select([live], [], [], 0)[0], "no connection reached the live server")
