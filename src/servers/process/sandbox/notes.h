// The messages between a node, its launcher and its sandboxes: fixed records on a packet socket, with
// descriptors attached. All three are copies of one program, so the layout needs no version.
#pragma once

#include <sys/types.h>

#include <array>
#include <chrono>
#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string_view>
#include <vector>

#include "platform/linux/descriptor.h"

namespace wick::process {

struct OutputHolder {
  pid_t process = 0;
  uint64_t inode_number = 0;

  auto operator<=>(const OutputHolder&) const = default;
};

struct Note {
  enum class Kind : uint8_t {
    // To the launcher, with the new sandbox's socket and perhaps a network namespace. `value`: has network.
    build,
    // To the launcher, with a socket on which it answers `ready` once its root shows the machine as it is
    // now.
    refresh,
    // To a sandbox.
    // The plan has been written. The command enters the cgroup that may come with this, does all but the
    // `exec`, and waits at its gate. From the keeper, `value` says whether that measures its memory.
    start,
    signal,
    signal_all,
    terminate,    // Stops all and sends them SIGTERM, and the command's exit no longer ends the others.
    find_reader,  // With its /proc and its input's pipe. It answers `awaits_input` if that is so.
    kill_after,   // `value`: milliseconds. It then answers `out_of_time`.
    // To the node.
    awaits_input,
    failed,           // `text` says why.
    map_me,           // From a launcher in a new user namespace. `value`: its pid in the node's /proc.
    ready,            // From a sandbox, with the descriptors of `ReadyDescriptor`. `value`: the job's uid.
    no_directory,     // `value`: the error from entering the working directory.
    other_directory,  // The plan's `origin` is no longer at its path.
    executing,        // Sent before the `exec`, so without it the command has certainly not run.
    listening,        // With a socket. `value`: which of the plan's relayed servers it stands for.
    over_memory,
    out_of_time,
    command_exited,     // Only if it has left other processes behind.
    leftovers_overdue,  // Those are still working after the grace period.
    // Every process has gone. `value`: the command's wait status. `text`: from `find_temporary_file`. If
    // there
    // were leftovers, a file with their report comes with it.
    exited,
  };

  Kind kind = Kind::failed;
  int32_t value = 0;
  uint32_t gid = 0;
  uint32_t edition = 0;       // With `ready`, the edition of the root.
  bool is_cut_short = false;  // With `exited`, whether the leftovers fail the task.
  // With `exited`: see `Leftovers`. Of the holders it has the first few, since an opener precedes its heirs.
  std::chrono::steady_clock::time_point first_cut = std::chrono::steady_clock::time_point::max();
  std::array<OutputHolder, 128> killed_holders{};
  uint64_t cpu_us = 0;
  uint64_t peak_memory = 0;
  std::array<char, 256> text{};

  static Note failure(std::string_view why);
};

enum ReadyDescriptor : uint8_t {
  kFuse,
  kLister,
  kTurns,
  kProc,
  kPlan,
  kGate,
  kInput,
  kInputExit,  // The command's end of that pipe, in which the node counts what is unread.
  kOut,
  kErr,
  kNetwork,
  kReadyDescriptors
};

struct Received {
  Note note;
  std::vector<Descriptor> descriptors;
};

using DescriptorPair = std::array<Descriptor, 2>;

Result<DescriptorPair> make_note_sockets();
// Never blocks. Descriptors that are -1 are left out.
Result<void> send_note(int socket, const Note& note, std::initializer_list<int> descriptors = {});
// Blocks the system thread until a note of that kind comes. Any other is a failure.
Result<Received> expect_note(int socket, Note::Kind kind);
// Blocks the system thread unless the socket is readable. Nothing once the other side has closed.
std::optional<Received> receive_note(int socket);

}  // namespace wick::process
