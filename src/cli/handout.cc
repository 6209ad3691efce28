#include "cli/handout.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <unistd.h>

#include "client/connect/local_files.h"

namespace wick::cli {
namespace {

Path note_of(const Path& path) { return path.string() + ".unfinished"; }

}  // namespace

Result<Handout> Handout::open(const Path& path, std::string_view purpose) {
  Descriptor note(
      ::open(note_of(path).c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!note) return system_error("cannot write " + path.string());
  struct stat status{};
  if (::flock(note.get(), LOCK_EX | LOCK_NB) != 0 || ::fstat(note.get(), &status) != 0 ||
      status.st_nlink == 0 || !S_ISREG(status.st_mode))
    return fail(Code::exists, "another command is writing " + path.string());
  Handout handout(path, fmt::format("Giving the command again finishes {}.\n", purpose), std::move(note));
  handout.is_second_try_ = status.st_uid == ::geteuid() && read_small_file(note_of(path)) == handout.text_;
  handout.is_begun_ = handout.is_second_try_;
  WICK_TRY(handout.write_note(handout.is_second_try_ ? handout.text_ : "\n"));
  return handout;
}

Handout::~Handout() {
  if (note_ && !is_begun_) ::unlink(note_of(path_).c_str());
}

Result<void> Handout::write_note(std::string_view text) const {
  errno = ENOSPC;  // A short write sets none.
  if (::pwrite(note_.get(), text.data(), text.size(), 0) != std::ssize(text) ||
      ::ftruncate(note_.get(), std::ssize(text)) != 0 || ::fsync(note_.get()) != 0)
    return system_error("cannot write " + path_.string());
  return sync_folder_of(path_);
}

Result<void> Handout::begin() {
  WICK_TRY(write_note(text_));
  is_begun_ = true;
  return {};
}

void Handout::note_failure(const Error& error) {
  is_begun_ &= error.code == Code::outcome_unknown || (is_second_try_ && error.code != Code::exists);
}

Result<void> Handout::finish(std::string_view contents) {
  WICK_TRY(replace_file(path_, contents, Access::owner));
  ::unlink(note_of(path_).c_str());
  note_ = {};
  return {};
}

}  // namespace wick::cli
