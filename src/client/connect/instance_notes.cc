#include "client/connect/instance_notes.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <sstream>

#include "platform/linux/read_file.h"

namespace wick {
namespace {

constexpr std::string_view kTopic = "instances";

struct NotedInstance {
  std::filesystem::path path;
  std::string cluster;
  pid_t process = 0;
  uint64_t birth = 0;
  Fence fence;
};

// A killed process leaves its notes, so this tells it from a later one with its number.
uint64_t birth_of(pid_t process) {
  constexpr int kFieldsAfterTheName = 19;
  const std::string status = read_file(AT_FDCWD, fmt::format("/proc/{}/stat", process));
  std::istringstream fields(status.substr(status.rfind(')') + 1));
  std::string skipped;
  for (int field = 0; field < kFieldsAfterTheName; ++field) fields >> skipped;
  uint64_t ticks = 0;
  fields >> ticks;
  return ticks;
}

std::vector<NotedInstance> read_notes() {
  std::vector<NotedInstance> notes;
  for (const std::filesystem::path& path : notes_on(kTopic)) {
    NotedInstance note{.path = path, .cluster = {}, .fence = {}};
    if (std::istringstream(path.filename()) >> note.cluster >> note.process >> note.birth >>
        note.fence.processor >> note.fence.slot >> note.fence.epoch)
      notes.push_back(std::move(note));
  }
  return notes;
}

}  // namespace

std::unique_ptr<Note> note_instance(const Login& login, const Fence& instance) {
  for (const NotedInstance& note : read_notes()) {
    if (has_ended(note.path, note.process)) unlink(note.path.c_str());
  }
  return std::make_unique<Note>(
      kTopic, fmt::format("{} {} {} {} {} {}", login.file_pass.port.text(), getpid(), birth_of(getpid()),
                          instance.processor, instance.slot, instance.epoch));
}

std::vector<Fence> ancestors_instances(const Login& login) {
  std::vector<NotedInstance> notes = read_notes();
  std::erase_if(notes, [&](const NotedInstance& note) {
    return note.cluster != login.file_pass.port.text() || note.process == getpid();
  });
  if (notes.empty()) return {};
  std::ranges::sort(notes, std::greater(), [](const NotedInstance& note) { return note.fence.epoch; });
  std::vector<Fence> instances;
  for (const pid_t ancestor : self_and_ancestors()) {
    for (const NotedInstance& note : notes) {
      if (note.process == ancestor && note.birth == birth_of(ancestor)) instances.push_back(note.fence);
    }
  }
  return instances;
}

}  // namespace wick
