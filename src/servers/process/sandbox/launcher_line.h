// The node's requests to its launcher. The socket holds only a few hundred, so the rest wait here.
#pragma once

#include <deque>

#include "servers/process/sandbox/launcher.h"
#include "servers/process/sandbox/notes.h"
#include "wick/linux_loop.h"
#include "wick/threads.h"

namespace wick::process {

class LauncherLine {
 public:
  // Ends the node if the launcher dies, since only a new node can start another.
  LauncherLine(LinuxLoop& loop, const Launcher& launcher);

  // Asks for a sandbox, and returns at once with the socket on which it will answer. Without `network` it
  // has the empty network namespace given, or a new one.
  Result<Descriptor> request_sandbox(bool network, Descriptor empty_network = {});
  // Asks whether the machine has changed, and returns at once with the socket on which the answer comes: the
  // edition of the root that is current.
  Result<Descriptor> request_edition();

  // When the launcher last made room for a request that had had to wait.
  Instant last_caught_up() const { return last_caught_up_; }

 private:
  struct Request {
    Note note;
    Descriptor answer_on;
    Descriptor empty_network;
  };

  Result<Descriptor> request(const Note& note, Descriptor empty_network);
  bool send_waiting();

  LinuxLoop& loop_;
  int socket_;
  std::deque<Request> waiting_;
  Instant last_caught_up_ = Instant::min();
  Timer again_;
  Threads watcher_;
};

}  // namespace wick::process
