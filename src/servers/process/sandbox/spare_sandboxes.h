// Keeps sandboxes built ahead of their jobs, and takes down used ones.
//
// Both cost more than starting a job does, and both take locks that the whole machine shares. So they are put
// off to a random moment when no job is likely to be starting, unless the stock runs out.
#pragma once

#include <deque>
#include <vector>

#include "servers/process/sandbox/launcher_line.h"
#include "wick/loop.h"

namespace wick::process {

// A sandbox is represented by its socket, on which it says when it is ready.
class SpareSandboxes {
 public:
  SpareSandboxes(Loop& loop, LauncherLine& launcher);

  // Never blocks.
  Result<Descriptor> take(bool network);
  // Call it when the machine has changed since the spares were built.
  void discard_spares() { spares_.clear(); }
  // For a sandbox in which no process is left. Its network namespace, if it has one, is used again: making
  // and destroying those costs more than all the rest.
  void retire(Descriptor socket, Descriptor empty_network);

 private:
  Result<void> add_spare();
  void tidy_later();
  void tidy();

  Loop& loop_;
  LauncherLine& launcher_;
  std::deque<Descriptor> spares_;
  std::deque<Descriptor> retired_;
  std::vector<Descriptor> empty_networks_;
  Timer tidying_;
};

}  // namespace wick::process
