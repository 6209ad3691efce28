#include "cli/job_output.h"

#include <fcntl.h>
#include <unistd.h>

#include "cli/output.h"
#include "cli/temporary_files.h"
#include "platform/linux/offloaded.h"

namespace wick::cli {
namespace {

constexpr size_t kMostInMemory = 1 << 20;  // For each task.

}  // namespace

JobOutput::Task& JobOutput::task_of(const proto::Attempt& attempt) {
  Task& task = tasks_[attempt.task()];
  if (task.attempt == attempt.number()) return task;
  spliced_ |= task.passed_on;
  return task = {.attempt = attempt.number()};
}

Result<void> JobOutput::add(const proto::Attempt& attempt, std::string_view bytes) {
  Task& task = task_of(attempt);
  task.bytes += bytes;
  if (attempt.number() > held_) return pass_on(task);
  return task.bytes.size() < kMostInMemory ? Result<void>() : move_to_file(task);
}

Result<void> JobOutput::end(const proto::Attempt& attempt) {
  Task& task = task_of(attempt);
  const proto::Ending& ending = attempt.ending();
  return ending.cause() == proto::Ending::EXITED && ending.status() == 0 ? pass_on(task) : Result<void>();
}

Result<void> JobOutput::finish() {
  for (auto& [index, task] : tasks_) WICK_TRY(pass_on(task));
  return {};
}

Result<void> JobOutput::move_to_file(Task& task) {
  return offloaded(loop_, [&]() -> Result<void> {
    if (!task.file) task.file = WICK_TRY(make_nameless_file("the job's output"));
    return write_all(task.file.get(), std::exchange(task.bytes, {}));
  });
}

Result<void> JobOutput::pass_on(Task& task) {
  task.passed_on |= task.file || !task.bytes.empty();
  const Descriptor file = std::move(task.file);
  for (off_t offset = 0; file;) {
    std::string piece(kMostInMemory, '\0');
    WICK_TRY(offloaded(loop_, [&]() -> Result<void> {
      const ssize_t size = pread(file.get(), piece.data(), piece.size(), offset);
      if (size < 0) return system_error("cannot read the job's output back");
      piece.resize(size);
      return {};
    }));
    if (piece.empty()) break;
    offset += std::ssize(piece);
    WICK_TRY(write_(piece));
  }
  return task.bytes.empty() ? Result<void>() : write_(std::exchange(task.bytes, {}));
}

}  // namespace wick::cli
