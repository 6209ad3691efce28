// `wick export`: a tree as a tar stream, depth first, a page of names at a time.
#include <fcntl.h>
#include <fmt/format.h>

#include <deque>
#include <map>

#include "cli/durable.h"
#include "cli/file_transfer.h"
#include "cli/output.h"
#include "cli/tar.h"
#include "cli/with_target.h"
#include "client/files/hash_tree.h"
#include "client/names/branch.h"
#include "client/names/scaffold.h"
#include "client/names/tree_progress.h"
#include "client/names/tree_stamps.h"
#include "platform/linux/offloaded.h"

namespace wick::cli {
namespace {

constexpr uint64_t kLargestPrefetched = 256 << 10;
constexpr size_t kPrefetchedAtOnce = 128;

class Exporter {
 public:
  Exporter(const Client& client, TarWriter& tar) : client_(client), tar_(tar) {}

  // An error leaves the stream without its end mark.
  Result<void> write_tree(Entry top) {
    if (top.version == 0) top.mode = 0755;
    WICK_TRY(walk_.note(enter(WICK_TRY(open(top, Branch(top.capability, "."))))));
    while (!levels_.empty()) {
      const Result<std::optional<Entry>> entry = next_in(levels_.back());
      if (!entry && levels_.size() == 1) return fail(entry.error());
      if (!entry) WICK_TRY(walk_.pass_over(levels_.back().branch.path(), entry.error()));
      if (entry && *entry) {
        WICK_TRY(write_entry(**entry, levels_.back().branch));
      } else {
        levels_.pop_back();
      }
    }
    WICK_TRY(stamps_.check(walk_));
    return offloaded(loop_, [&] { return tar_.finish(); });
  }

  Result<void> conclude(Result<void> written) const {
    return walk_.conclude(std::move(written), "the archive is not whole");
  }

 private:
  struct Level {
    Entry directory;
    Branch branch;
    size_t copy = 0;  // Each link to a directory begins a copy of its own.
    std::vector<Entry> page = {};
    size_t taken = 0;
  };

  Result<std::optional<Entry>> next_in(Level& level) {
    if (level.taken == level.page.size()) {
      const std::string after = level.page.empty() ? "" : level.page.back().name;
      level.page = WICK_TRY(names_.list_page(level.directory.capability, after));
      level.taken = 0;
    }
    if (level.page.empty()) return std::nullopt;
    if (level.taken % kPrefetchedAtOnce == 0) {
      std::vector<File> small;
      for (size_t index = level.taken; index < std::min(level.page.size(), level.taken + kPrefetchedAtOnce);
           ++index) {
        const Entry& entry = level.page[index];
        if (entry.kind == EntryKind::file && entry.size <= kLargestPrefetched) small.push_back(entry.file());
      }
      Files(client_).prefetch(small);
    }
    return level.page[level.taken++];
  }

  Result<void> begin(const TarEntry& entry) {
    return offloaded(loop_, [&] { return tar_.begin(entry); });
  }

  Result<Level> open(Entry directory, Result<Branch> branch) {
    if (!branch) return fail(branch.error());
    WICK_TRY(require_rights(directory.capability, kRead));
    directory.modified = WICK_TRY(stamps_.stamp(directory.capability, branch->path()));
    return Level{std::move(directory), *std::move(branch)};
  }

  Result<void> enter(Level level) {
    const Entry& directory = level.directory;
    const bool seal = directory.sealed && (levels_.empty() || !levels_.back().directory.sealed);
    WICK_TRY(begin(
        {level.branch.path(), TarEntry::Type::directory, 0, directory.mode, directory.modified, "", seal}));
    level.copy = directory.home && !levels_.empty() ? levels_.back().copy : ++copies_;
    levels_.push_back(std::move(level));
    return {};
  }

  // Two names are one file only if they can be read alike, since one of them may have been revoked.
  using Identity = std::tuple<size_t, uint64_t, Check>;
  Identity identity_of(const Entry& entry) const {
    return {levels_.back().copy, entry.serial,
            entry.capability.restricted(kRead).value_or(entry.capability).check};
  }

  void note_written(const Entry& entry, const std::string& path) {
    if (entry.links >= kSeveralNames) first_names_.emplace(identity_of(entry), path);
  }

  Result<void> write_entry(const Entry& entry, const Branch& parent) {
    if (is_scaffold(entry)) return {};
    const std::string path = parent.path(entry.name);
    if (entry.kind == EntryKind::directory) {
      Result<Level> level = open(entry, parent.below(entry));
      return level ? enter(*std::move(level)) : walk_.pass_over(path, level.error());
    }
    if (const auto room = parent.require_room_below(); !room) return walk_.pass_over(path, room);
    if (const auto first = first_names_.find(identity_of(entry)); first != first_names_.end())
      return begin({path, TarEntry::Type::hard_link, 0, entry.mode, entry.modified, first->second});
    if (entry.kind == EntryKind::file) return write_file(entry, path);
    if (entry.kind == EntryKind::symlink) {
      note_written(entry, path);
      return begin({path, TarEntry::Type::symlink, 0, entry.mode, entry.modified, entry.content});
    }
    return walk_.pass_over(path, Error{Code::invalid, "it is not a file, a directory or a symlink"});
  }

  // A file cannot be left out once its header has been written. So the header waits for the first chunk, and
  // a file of several is read through beforehand.
  Result<void> write_file(const Entry& file, const std::string& path) {
    Files files(client_);
    const std::shared_ptr<void> hold = files.hold(file.file());
    if (file.size > files::kChunkSize) {
      const auto read = files.stream(file.file(), 0, file.size, [](const Bytes&) { return Result<void>(); });
      if (!read) return walk_.pass_over(path, read);
    }
    const TarEntry header{path, TarEntry::Type::file, file.size, file.mode, file.modified};
    bool begun = false;
    auto copied = copy_out(client_, file.file(), 0, file.size, progress_.bytes,
                           [&](std::string_view bytes) -> Result<void> {
                             if (!std::exchange(begun, true)) WICK_TRY(tar_.begin(header));
                             return tar_.write(bytes);
                           });
    if (copied) {
      note_written(file, path);
      ++progress_.files;
      return begun ? copied : begin(header);
    }
    if (!begun) return walk_.pass_over(path, copied);
    copied.error().message.insert(0, path + ": ");
    return copied;
  }

  const Client& client_;
  TarWriter& tar_;
  Loop& loop_ = client_.session.loop();
  Names names_{client_};
  TreeStamps stamps_{client_};
  std::deque<Level> levels_;
  size_t copies_ = 0;
  std::map<Identity, std::string> first_names_;  // Of the files that have hard links.
  TreeProgress walk_{print_error};
  Progress progress_{loop_};
};

}  // namespace

Result<void> export_command(Command& command) {
  std::string text;
  std::optional<std::string> given;
  command.argument("TARGET", text, "the directory");
  command.argument("FILE", given, "the tar file to write (default: stdout)");
  command.parse();
  const std::string path = given.value_or("-");
  if (path == "-" && ::isatty(STDOUT_FILENO) != 0)
    command.wrong_usage("name a FILE, or send the output to a pipe");

  return with_target(command, text, [&](Client& client, Names& names, const Target& target) -> Result<void> {
    const Entry top = WICK_TRY(names.lookup(target));
    if (top.kind != EntryKind::directory) return fail(Code::not_directory, "it is not a directory");
    // An earlier backup is never written over, since this one may yet fail.
    Descriptor output(path == "-" ? ::dup(STDOUT_FILENO)
                                  : ::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
    if (!output) return system_error("cannot make " + path);
    if (path == "-") command.begin_data();
    TarWriter tar = WICK_TRY(TarWriter::open(output.get()));
    Exporter exporter(client, tar);
    const auto write = [&]() -> Result<void> {
      WICK_TRY(exporter.write_tree(top));
      return offloaded(client.session.loop(), [&]() -> Result<void> {
        WICK_TRY(sync_and_close(std::move(output), path == "-" ? "the output" : path));
        return path == "-" ? Result<void>() : sync_names_in(Path(path).parent_path());
      });
    };
    Result<void> written = write();
    // A part of an archive would only be in the way of the next try.
    if (!written && path != "-" && ::unlink(path.c_str()) == 0) return written;
    return exporter.conclude(std::move(written));
  });
}

}  // namespace wick::cli
