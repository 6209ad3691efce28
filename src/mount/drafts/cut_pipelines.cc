#include "mount/drafts/cut_pipelines.h"

#include <csignal>

#include "mount/drafts/proc_folder.h"
#include "mount/fuse/detached.h"
#include "mount/tree.h"

namespace wick::mount {
namespace {

constexpr std::array kRequestsToEnd = {SIGTERM, SIGINT, SIGHUP, SIGQUIT};
constexpr Duration kPatienceWithProc = 2s;

// The processes whose standard input is a pipe that another can still write to.
std::set<pid_t> later_stages(const ProcFolder& proc) {
  std::map<pid_t, std::string> inputs;
  std::set<std::string> fed;
  for (const pid_t process : proc.numbers(".")) {
    for (const int descriptor : proc.numbers(fmt::format("{}/fd", process))) {
      const std::string file = proc.file_of(process, descriptor);
      if (!file.starts_with("pipe:")) continue;
      if (descriptor == STDIN_FILENO) inputs[process] = file;
      if ((field(proc.read(process, fmt::format("fdinfo/{}", descriptor)), "flags", 8) & O_ACCMODE) !=
          O_RDONLY)
        fed.insert(file);
    }
  }
  std::set<pid_t> stages;
  for (const auto& [process, input] : inputs) {
    if (fed.contains(input)) stages.insert(process);
  }
  return stages;
}

void leave_to_outcome(Inode& file, const std::function<bool(pid_t)>& is_stage) {
  Writing& writing = *file.writing;
  if (!writing.writers.is_log() && std::ranges::any_of(writing.writers.processes(), is_stage))
    writing.undecided = true;
}

}  // namespace

void CutPipelines::before_signal(int signal) {
  if (std::ranges::count(kRequestsToEnd, signal) == 0) return;
  const auto stages = std::make_shared<std::set<pid_t>>();
  const auto proc = tree_.processes.folder();
  const bool are_known =
      run_detached(tree_.loop, tree_.loop.now() + kPatienceWithProc, [=] { *stages = later_stages(*proc); });
  for (const InodeRef& file : tree_.drafts.open_files()) {
    if (file->writing && !file->writing->closing)
      leave_to_outcome(*file, [&](pid_t writer) { return !are_known || stages->contains(writer); });
  }
  if (!are_known) return;
  for (const pid_t stage : *stages) {
    if ((field(proc->read(stage, "status"), "SigIgn", 16) >> (signal - 1) & 1) != 0) unaware_.insert(stage);
  }
}

void CutPipelines::note_write(Inode& file) const {
  if (unaware_.empty() || !file.writing || file.writing->undecided) return;
  leave_to_outcome(file, [&](pid_t writer) {
    return tree_.processes.is_or_descends_from(writer, [&](pid_t each) { return unaware_.contains(each); });
  });
}

}  // namespace wick::mount
