// `wick export`: a tree as a tar stream, depth first, a page of names at a time.
//
// It holds each directory and each file's bytes once. Their other names are links to those, by path and
// rights.
#include <fcntl.h>
#include <fmt/format.h>

#include <deque>
#include <map>

#include "cli/archive_places.h"
#include "cli/archive_shares.h"
#include "cli/durable.h"
#include "cli/file_transfer.h"
#include "cli/output.h"
#include "cli/tar.h"
#include "cli/with_target.h"
#include "client/files/hash_tree.h"
#include "client/jobs/present_folder.h"
#include "client/names/branch.h"
#include "client/names/scaffold.h"
#include "client/names/snapshot_calls.h"
#include "client/names/still_tree.h"
#include "client/names/tree_progress.h"
#include "client/names/tree_stamps.h"
#include "platform/linux/offloaded.h"
#include "protocol/frozen.h"

namespace wick::cli {
namespace {

constexpr uint64_t kLargestPrefetched = 256 << 10;
constexpr size_t kPrefetchedAtOnce = 128;

// Both are paths from the top.
std::string relative_path(const std::string& from_directory, const std::string& to) {
  return Path(to).lexically_relative(from_directory);
}

class Exporter {
 public:
  Exporter(const Client& client, TarWriter& tar) : client_(client), tar_(tar) {}

  // An error leaves the stream without its end mark.
  Result<void> write_tree(Entry top) {
    if (top.version == 0) top.mode = 0755;
    top_rights_ = top.capability.rights;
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
    for (const Lent& lent : lent_) WICK_TRY(write_lent(lent));
    for (const Link& link : links_) {
      if (!places_.has_written(link.directory) || places_.of_directory(link.directory) != link.leads_to)
        WICK_TRY(walk_.pass_over(link.path,
                                 Error{Code::version_conflict, "its directory has moved or gone meanwhile"}));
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

  // One that was written before its directory.
  struct Link {
    std::string path;
    uint64_t directory = 0;
    std::string leads_to;
  };

  // A file's name with fewer rights than its directory. An import gives a file's first name every right, so
  // this one waits for the end in case a fuller one follows.
  struct Lent {
    Entry file;
    std::string path;
    size_t copy = 0;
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

  Result<void> begin(TarEntry entry) {
    add_shares(entry);
    return offloaded(loop_, [&] { return tar_.begin(entry); });
  }

  // Bytes that are sealed, or copied from outside, are the archive's own.
  Result<void> note_shares(const Entry& entry, const Branch& parent) {
    if (levels_.back().copy != 1 || entry.home || levels_.back().directory.sealed) return {};
    auto shares = WICK_TRY(share_reader_.shares_behind(levels_.front().branch, parent.directory(), entry));
    if (!shares.empty()) shares_[parent.path(entry.name)] = std::move(shares);
    return {};
  }

  void add_shares(TarEntry& entry) {
    if (auto shares = shares_.extract(entry.path); shares && entry.type != TarEntry::Type::directory)
      entry.shares = std::move(shares.mapped());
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
    // An import makes a copy writable, so whoever could only read the original must not share it with others.
    if (level.copy == 1 || directory.sealed || directory.capability.allows(top_rights_ & kWrite))
      places_.wrote_directory(directory.capability.object, level.branch.path());
    levels_.push_back(std::move(level));
    return {};
  }

  // The names that a job has saved together have an object each, so only their link set makes them one file.
  using Identity = std::tuple<size_t, uint64_t, uint64_t>;
  Identity identity_of(const Entry& entry) const {
    return {copy_, entry.serial, entry.link_set != 0 ? entry.link_set : entry.capability.object};
  }

  void note_written(const Entry& entry, const std::string& path) {
    if (entry.links >= kSeveralNames)
      first_names_.try_emplace(identity_of(entry), path, reading_check(entry));
  }

  // False unless another name of the file has been written, and this one has not been revoked.
  Result<bool> write_if_hard_link(const Entry& entry, const std::string& path) {
    const auto first = first_names_.find(identity_of(entry));
    if (first == first_names_.end()) return false;
    if (const auto& [place, check] = first->second; check != reading_check(entry)) {
      const Result<File> opened = Files(client_).open(entry.capability);
      if (!opened && !spoils_one_name(opened.error())) return fail(opened.error());
      if (!opened) return false;
    }
    WICK_TRY(begin({path, TarEntry::Type::hard_link, 0, entry.mode, entry.modified, first->second.first}));
    return true;
  }

  Result<void> write_entry(const Entry& entry, const Branch& parent) {
    if (is_scaffold(entry)) return {};
    const std::string path = parent.path(entry.name);
    if (entry.kind == EntryKind::directory || entry.kind == EntryKind::file)
      WICK_TRY(note_shares(entry, parent));
    if (entry.kind == EntryKind::directory) return write_directory(entry, parent);
    if (const auto room = parent.require_room_below(); !room) return walk_.pass_over(path, room);
    copy_ = levels_.back().copy;
    if (WICK_TRY(write_if_hard_link(entry, path))) return {};
    if (entry.kind == EntryKind::file) return write_file_or_link(entry, path, parent.directory());
    if (entry.kind == EntryKind::symlink) {
      note_written(entry, path);
      return begin({path, TarEntry::Type::symlink, 0, entry.mode, entry.modified, entry.content});
    }
    return walk_.pass_over(path, Error{Code::invalid, "it is not a file, a directory or a symlink"});
  }

  Result<void> write_directory(const Entry& entry, const Branch& parent) {
    const std::string path = parent.path(entry.name);
    const uint64_t object = entry.capability.object;
    if (!entry.home && !places_.has_written(object)) WICK_TRY(places_.survey(levels_.front().branch));
    const std::optional<std::string> place = places_.of_directory(object);
    if (place && place != path && (!entry.home || places_.has_written(object) || levels_.back().copy != 1))
      return write_link(entry, parent, *place);
    Result<Level> level = open(entry, parent.below(entry));
    if (!level) return walk_.pass_over(path, level.error());
    if (!entry.home) tell_of_copy(path);
    return enter(*std::move(level));
  }

  static void tell_of_copy(const std::string& path) {
    print_error(printable(path) + ": it is a link to something outside the archive, and has been copied");
  }

  Result<void> write_link(const Entry& entry, const Branch& parent, const std::string& place) {
    const std::string path = parent.path(entry.name);
    if (entry.capability.rights == 0 && is_frozen(parent.directory().object)) {
      return walk_.pass_over(
          path,
          Error{Code::denied, "it is a link, which only whoever may bring it back by a rollback can export"});
    }
    // A name that has been revoked must not come back to life.
    const Result<int64_t> time =
        names_.directory_time(WICK_TRY(past_removal(client_, parent.directory(), entry)).capability);
    if (!time) return walk_.pass_over(path, time.error());
    if (!places_.has_written(entry.capability.object))
      links_.push_back({path, entry.capability.object, place});
    return begin({path, TarEntry::Type::symlink, 0, entry.mode, *time, relative_path(parent.path(), place),
                  false, entry.capability.rights});
  }

  Result<void> write_file_or_link(const Entry& file, const std::string& path, const Capability& directory) {
    if (const auto place = places_.of_file(file)) return write_shared(file, path, *place);
    if (!file.capability.allows(directory.rights) && file.capability.allows(kRead)) {
      lent_.push_back({file, path, copy_});
      return {};
    }
    if (WICK_TRY(write_file(file, path)) && (file.sealed || file.capability.allows(top_rights_)) &&
        places_.has_written(directory.object))
      places_.wrote_file(file, directory.object);
    return {};
  }

  Result<void> write_lent(const Lent& lent) {
    copy_ = lent.copy;
    if (WICK_TRY(write_if_hard_link(lent.file, lent.path))) return {};
    if (const auto place = places_.of_file(lent.file)) return write_shared(lent.file, lent.path, *place);
    if (WICK_TRY(write_file(lent.file, lent.path))) tell_of_copy(lent.path);
    return {};
  }

  Result<void> write_shared(const Entry& file, const std::string& path, const std::string& place) {
    note_written(file, path);
    return begin(
        {path, TarEntry::Type::hard_link, 0, file.mode, file.modified, place, false, file.capability.rights});
  }

  // Reads it through. Nothing if it has no holes.
  Result<std::optional<std::vector<TarEntry::Range>>> find_data(const Entry& file) {
    constexpr size_t kSmallestHole = 64 << 10;
    static const std::string zeros(kSmallestHole, '\0');
    std::vector<TarEntry::Range> data;
    uint64_t offset = 0;
    WICK_TRY(Files(client_).stream(file.file(), 0, file.size, [&](const Bytes& bytes) {
      for (size_t at = 0; at < bytes.size(); at += kSmallestHole) {
        const std::string_view part = bytes.view().substr(at, kSmallestHole);
        if (!zeros.starts_with(part)) {
          if (data.empty() || data.back().offset + data.back().size != offset) data.push_back({offset});
          data.back().size += part.size();
        }
        offset += part.size();
      }
      return Result<void>();
    }));
    if (data.size() == 1 && data.front().size == file.size) return std::nullopt;
    return data;
  }

  // A file cannot be left out once its header has been written. So the header waits for the first chunk, and
  // a file of several is read through beforehand. False if it has been passed over.
  Result<bool> write_file(const Entry& file, const std::string& path) {
    const std::shared_ptr<void> hold = Files(client_).hold(file.file());
    TarEntry header{path, TarEntry::Type::file, file.size, file.mode, file.modified};
    add_shares(header);
    bool begun = false;
    uint64_t written = 0;
    const auto skip_to = [&](uint64_t offset) -> Result<void> {
      if (!std::exchange(begun, true)) WICK_TRY(tar_.begin(header));
      return tar_.skip(offset - std::exchange(written, offset));
    };
    const auto copy = [&]() -> Result<void> {
      if (file.size > files::kChunkSize) header.data = WICK_TRY(find_data(file));
      for (const TarEntry::Range& range :
           header.data.value_or(std::vector<TarEntry::Range>{{0, file.size}})) {
        WICK_TRY(copy_out(client_, file.file(), range.offset, range.size, progress_.bytes,
                          [&](std::string_view bytes) -> Result<void> {
                            WICK_TRY(skip_to(std::max(written, range.offset)));
                            written += bytes.size();
                            return tar_.write(bytes);
                          }));
      }
      return begun && written == file.size ? Result<void>()
                                           : offloaded(loop_, [&] { return skip_to(file.size); });
    };
    Result<void> copied = copy();
    if (copied) {
      note_written(file, path);
      ++progress_.files;
      return true;
    }
    if (!begun) {
      WICK_TRY(walk_.pass_over(path, copied));
      return false;
    }
    copied.error().message.insert(0, path + ": ");
    return fail(copied.error());
  }

  const Client& client_;
  TarWriter& tar_;
  Loop& loop_ = client_.session.loop();
  Names names_{client_};
  TreeStamps stamps_{client_};
  std::deque<Level> levels_;
  size_t copies_ = 0;
  Rights top_rights_ = 0;
  ArchivePlaces places_{client_};
  ShareReader share_reader_{client_, places_};
  std::map<std::string, std::vector<std::string>> shares_;  // Of the paths that are still to be written.
  std::vector<Link> links_;
  std::vector<Lent> lent_;
  size_t copy_ = 0;                                                // That of the name which is being written.
  std::map<Identity, std::pair<std::string, Check>> first_names_;  // Of the files that have hard links.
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

  return with_target(command, text, [&](Client& client, Names& names, const Target&) -> Result<void> {
    const Target target = WICK_TRY(named_target(client, text));
    const Entry top = WICK_TRY(names.lookup(target));
    if (top.kind != EntryKind::directory) return fail(Code::not_directory, "it is not a directory");
    // An earlier backup is never written over, since this one may yet fail.
    Descriptor output(path == "-" ? ::dup(STDOUT_FILENO)
                                  : ::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
    if (!output) return system_error("cannot make " + path);
    if (path == "-") command.begin_data();
    TarWriter tar = WICK_TRY(TarWriter::open(output.get()));
    Exporter exporter(client, tar);
    StillTree still(client);
    const auto write = [&]() -> Result<void> {
      WICK_TRY(exporter.write_tree(still.hold(target, top)));
      return offloaded(client.session.loop(), [&]() -> Result<void> {
        WICK_TRY(sync_and_close(std::move(output), path == "-" ? "the output" : path));
        return path == "-" ? Result<void>() : sync_names_in(Path(path).parent_path());
      });
    };
    Result<void> written = write();
    still.let_go();
    // A part of an archive would only be in the way of the next try.
    if (!written && path != "-" && ::unlink(path.c_str()) == 0) return written;
    return exporter.conclude(std::move(written));
  });
}

}  // namespace wick::cli
