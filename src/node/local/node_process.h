// The Linux process that a node is. While it runs it holds a lock on its `lock` file, and Linux says who
// holds that, so no stored process id can go stale and no stranger is ever signalled.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "client/connect/folder.h"
#include "platform/linux/descriptor.h"
#include "wick/time.h"

namespace wick {

// For the node itself, until the result is closed. `exists` if it runs already.
Result<Descriptor> lock_node(const Folder& folder, const std::string& name);
// For a node that is about to start afresh in the same process, so that it never looks stopped meanwhile.
void hand_lock_on(const Folder& folder, const std::string& name);

// Nothing if the node does not run; 0 if it runs in a pid namespace that this process cannot see.
std::optional<pid_t> node_pid(const Folder& folder, const std::string& name);

// The words after `wick` that run the node.
std::vector<std::string> node_arguments(const Folder& folder, const std::string& name);

class NodeProcess {
 public:
  // Runs `wick node run NAME` in a session of its own, with its output in the node's log.
  static Result<NodeProcess> start(const Folder& folder, const std::string& name);
  // `not_found` if it does not run.
  static Result<NodeProcess> find(const Folder& folder, const std::string& name);

  Result<void> signal(int number) const;
  // Holds up the system thread.
  bool wait_for_exit(Duration patience) const;

 private:
  explicit NodeProcess(pid_t pid);

  Descriptor handle_;
};

// What the node said last, which tells why it has ended.
std::string last_words(const Folder& folder, const std::string& name);

// A thousand nodes need a handle each, and a processor needs several for each job.
void raise_descriptor_limit();

}  // namespace wick
