// `wick export`: a tree as a tar stream, depth first, a page of names at a time.
#include <fcntl.h>
#include <fmt/format.h>

#include "cli/file_transfer.h"
#include "cli/output.h"
#include "cli/tar.h"
#include "cli/with_target.h"
#include "platform/linux/descriptor.h"
#include "platform/linux/offloaded.h"

namespace wick::cli {
namespace {

constexpr uint64_t kLargestPrefetched = 256 << 10;
constexpr size_t kPrefetchedAtOnce = 128;

class Exporter {
 public:
  Exporter(const Client& client, TarWriter& tar) : client_(client), tar_(tar) {}

  Result<void> write_tree(Entry top) {
    if (top.version == 0) top.mode = 0755;
    WICK_TRY(enter(top, "."));
    while (!levels_.empty()) {
      const std::optional<Entry> entry = WICK_TRY(next_in(levels_.back()));
      if (entry) {
        WICK_TRY(write_entry(*entry, levels_.back().path + '/' + entry->name));
      } else {
        levels_.pop_back();
      }
    }
    WICK_TRY(offloaded(loop_, [&] { return tar_.finish(); }));
    if (left_out_ == 0) return {};
    return fail(Code::invalid, fmt::format("the rest was exported, but {} names were left out", left_out_));
  }

 private:
  struct Level {
    Entry directory;
    std::string path;
    std::vector<Entry> page = {};
    size_t taken = 0;
  };

  Result<std::optional<Entry>> next_in(Level& level) {
    if (level.taken == level.page.size()) {
      const std::string after = level.page.empty() ? "" : level.page.back().name;
      auto page = names_.list_page(level.directory.capability, after);
      if (!page && page.error().code == Code::not_found)
        return std::nullopt;  // The directory was emptied and removed during the export.
      level.page = WICK_TRY(std::move(page));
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

  Result<void> enter(const Entry& directory, const std::string& path) {
    WICK_TRY(require_rights(directory.capability, kRead));
    const int64_t modified = WICK_TRY(names_.directory_time(directory.capability));
    const bool seal = directory.sealed && (levels_.empty() || !levels_.back().directory.sealed);
    levels_.push_back({directory, path});
    return begin({path, TarEntry::Type::directory, 0, directory.mode, modified, "", seal});
  }

  Result<void> write_entry(const Entry& entry, const std::string& path) {
    if (entry.kind == EntryKind::symlink) {
      return begin({path, TarEntry::Type::symlink, 0, entry.mode, entry.modified, entry.content});
    }
    if (entry.kind == EntryKind::file) return write_file(entry, path);
    if (entry.kind != EntryKind::directory)
      return leave_out(path + " is not a file, a directory or a symlink");
    const auto is_same = [&](const Level& level) {
      return level.directory.capability.same_object(entry.capability);
    };
    if (std::ranges::any_of(levels_, is_same)) return leave_out(path + " links to a directory above it");
    Result<void> entered = enter(entry, path);
    if (entered || !spoils_one_name(entered.error())) return entered;
    return leave_out(path + ": " + entered.error().message);
  }

  // The header waits for the first bytes, since after it the file can no longer be left out.
  Result<void> write_file(const Entry& file, const std::string& path) {
    const TarEntry header{path, TarEntry::Type::file, file.size, file.mode, file.modified};
    bool begun = false;
    auto copied = copy_out(client_, file.file(), 0, file.size, progress_.bytes,
                           [&](std::string_view bytes) -> Result<void> {
                             if (!std::exchange(begun, true)) WICK_TRY(tar_.begin(header));
                             return tar_.write(bytes);
                           });
    if (copied) {
      ++progress_.files;
      return begun ? copied : begin(header);
    }
    copied.error().message.insert(0, path + ": ");
    return !begun && spoils_one_name(copied.error()) ? leave_out(copied.error().message) : copied;
  }

  Result<void> leave_out(std::string_view why) {
    print_error(why);
    ++left_out_;
    return {};
  }

  const Client& client_;
  TarWriter& tar_;
  Loop& loop_ = client_.session.loop();
  Names names_{client_};
  std::vector<Level> levels_;
  size_t left_out_ = 0;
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
    const Descriptor output(path == "-"
                                ? ::dup(STDOUT_FILENO)
                                : ::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
    if (!output) return system_error("cannot make " + path);
    if (path == "-") command.begin_data();
    TarWriter tar = WICK_TRY(TarWriter::open(output.get()));
    WICK_TRY(Exporter(client, tar).write_tree(top));
    if (path != "-" && ::fsync(output.get()) != 0) return system_error("cannot write " + path);
    return {};
  });
}

}  // namespace wick::cli
