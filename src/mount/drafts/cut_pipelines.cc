#include "mount/drafts/cut_pipelines.h"

#include <csignal>

#include "mount/drafts/proc_folder.h"
#include "mount/fuse/detached.h"
#include "mount/tree.h"

namespace wick::mount {
namespace {

constexpr std::array kRequestsToEnd = {SIGTERM, SIGINT, SIGHUP, SIGQUIT};
constexpr Duration kPatienceWithProc = 2s;

bool has_signal(const std::string& status, std::string_view mask, int signal) {
  return (field(status, mask, 16) >> (signal - 1) & 1) != 0;
}

// Servers catch SIGHUP to read their settings again.
bool may_end_of(const std::string& status, int signal) {
  return !has_signal(status, "SigIgn", signal) && !(signal == SIGHUP && has_signal(status, "SigCgt", signal));
}

// Each process, with all that have the same input.
using Stages = std::map<pid_t, std::vector<pid_t>>;

// The processes whose standard input is a pipe from one that the signal may end, or from another of these.
Stages later_stages(const ProcFolder& proc, int signal) {
  std::map<std::string, std::vector<pid_t>> readers;
  std::map<pid_t, std::vector<std::string>> fed;
  std::vector<pid_t> ending;
  std::set<pid_t> file_readers;
  for (const pid_t process : proc.numbers(".")) {
    if (may_end_of(proc.read(process, "status"), signal)) ending.push_back(process);
    for (const int descriptor : proc.numbers(fmt::format("{}/fd", process))) {
      const std::string file = proc.file_of(process, descriptor);
      const uint64_t flags = field(proc.read(process, fmt::format("fdinfo/{}", descriptor)), "flags", 8);
      const bool only_reads = (flags & O_ACCMODE) == O_RDONLY;
      if (only_reads && file.starts_with('/') && !file.starts_with("/dev/")) file_readers.insert(process);
      if (!file.starts_with("pipe:")) continue;
      if (descriptor == STDIN_FILENO) readers[file].push_back(process);
      if (!only_reads) fed[process].push_back(file);
    }
  }
  Stages stages;
  for (size_t next = 0; next < ending.size(); ++next) {
    for (const std::string& pipe : fed[ending[next]]) {
      for (const pid_t reader : readers[pipe]) {
        if (stages.emplace(reader, readers[pipe]).second) ending.push_back(reader);
      }
    }
  }
  // A loop's `gzip FILE` has only inherited the pipe, and will remove its source.
  std::erase_if(stages, [&](const auto& each) { return file_readers.contains(each.first); });
  // One that catches the signal knows of it, and may be finishing its last item.
  std::erase_if(stages, [&](const auto& each) {
    return has_signal(proc.read(each.first, "status"), "SigCgt", signal);
  });
  return stages;
}

// A file that is read and written in place, such as a database, is no stream's copy.
bool may_be_cut(const Writing& writing, const std::function<bool(pid_t)>& is_misled) {
  return !writing.closing && !writing.writers.is_log() && !writing.writers.is_mappable() &&
         std::ranges::any_of(writing.writers.processes(), is_misled);
}

}  // namespace

void CutPipelines::before_signal(int signal) {
  if (std::ranges::count(kRequestsToEnd, signal) == 0) return;
  const auto stages = std::make_shared<Stages>();
  const auto proc = tree_.processes.folder();
  const bool are_known = run_detached(tree_.loop, tree_.loop.now() + kPatienceWithProc,
                                      [=] { *stages = later_stages(*proc, signal); });
  const auto is_misled = [&](pid_t writer) { return !are_known || stages->contains(writer); };
  for (const InodeRef& file : tree_.drafts.open_files()) {
    if (!file->writing || !may_be_cut(*file->writing, is_misled)) continue;
    file->writing->undecided = true;
    std::set<pid_t>& stage = files_[file];
    for (const pid_t writer : file->writing->writers.processes()) {
      if (!is_misled(writer)) continue;
      stage.insert(writer);
      if (are_known) stage.insert(stages->at(writer).begin(), stages->at(writer).end());
    }
  }
}

void CutPipelines::before_removal(const Place& place, pid_t thread) {
  const auto may_be_source = [&](const InodeRef& each) {
    return each->is(EntryKind::file) && each->entry.size > 0 && !files_.contains(each) &&
           !tree_.moved_inputs.has_made(*each);
  };
  if (files_.empty() || std::ranges::none_of(tree_.inodes.at_name(*place.parent, place.name), may_be_source))
    return;
  std::vector<InodeRef> own;
  for (const auto& [file, stage] : files_) {
    if (tree_.processes.is_or_descends_from(tree_.processes.process_of(thread),
                                            [&](pid_t each) { return stage.contains(each); }))
      own.push_back(file);
  }
  if (!own.empty()) tree_.drafts.wait_for_closes();
  for (const InodeRef& file : own) {
    files_.erase(file);
    const auto turn = take_turn(tree_.loop, *file);
    if (!file->writing) continue;
    file->writing->undecided = false;
    if (file->writing->is(DraftState::held)) tree_.drafts.moved(*file);
  }
}

}  // namespace wick::mount
