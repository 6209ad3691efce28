// Saving local files. A tree goes a level at a time, and a directory's small files share their commits.
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <map>

#include "cli/file_transfer.h"
#include "cli/local_file.h"
#include "cli/output.h"
#include "cli/own_copy.h"
#include "cli/reread.h"
#include "client/files/hash_tree.h"
#include "client/names/tree_progress.h"
#include "platform/linux/offloaded.h"

namespace wick::cli {
namespace {

constexpr size_t kReadSize = 1 << 20;
// An upload's receipt expires, so a batch must be small enough to be uploaded well within that time.
constexpr size_t kBatchSize = 64;
constexpr off_t kLargestBatched = 64 << 10;
constexpr size_t kDirectoryWidth = 16;
constexpr size_t kBatchWidth = 4;
constexpr size_t kFileWidth = 32;
constexpr size_t kBatchesAtOnce = 8;
constexpr size_t kLargeFilesAtOnce = 16;

// Moves past a hole, and returns where the data goes on. A file that ends in the hole has no more.
off_t skip_hole(int descriptor, off_t offset, off_t size) {
  const off_t data = lseek(descriptor, offset, SEEK_DATA);
  if (data >= 0) return data;
  return errno == ENXIO && size > offset ? std::max(offset, lseek(descriptor, size, SEEK_SET)) : offset;
}

// Also fills in the file's status.
Result<std::unique_ptr<Draft>> read_into_draft(const Client& client, Local& local, Progress& progress,
                                               bool alone) {
  Loop& loop = client.session.loop();
  Descriptor input;
  std::vector<char> buffer;
  off_t offset = 0;
  Reread reread;
  const auto read_more = [&]() -> Result<size_t> {
    if (!input) {
      input =
          Descriptor(local.path == "-" ? dup(STDIN_FILENO) : open(local.path.c_str(), O_RDONLY | O_CLOEXEC));
      if (!input || fstat(input.get(), &local.status) != 0)
        return system_error("cannot open " + local.path.string());
      // Asking for one byte more than expected finds the end in the same read. Files in /proc claim to be
      // empty.
      buffer.resize(local.status.st_size > 0 ? std::min<size_t>(kReadSize, local.status.st_size + 1)
                                             : kReadSize);
    }
    const bool sparse = local.path != "-" && S_ISREG(local.status.st_mode) &&
                        local.status.st_blocks * S_BLKSIZE + std::ssize(buffer) < local.status.st_size;
    if (sparse) offset = skip_hole(input.get(), offset, local.status.st_size);
    const size_t got = WICK_TRY(read_up_to(input.get(), buffer, local.path));
    if (!S_ISREG(local.status.st_mode)) return got;
    reread.note(input.get(), {buffer.data(), got});
    if (got < buffer.size()) WICK_TRY(reread.check(input.get(), local.status, local.path));
    return got;
  };
  std::unique_ptr<Draft> draft = Files(client).draft();
  while (true) {
    const size_t got = WICK_TRY(offloaded(loop, read_more));
    if (alone) progress.expected_bytes = local.status.st_size;
    if (std::cmp_greater(local.status.st_size, files::kMaxFileSize))
      WICK_TRY(draft->truncate(local.status.st_size));
    progress.bytes += offset + got - draft->size();
    WICK_TRY(draft->truncate(offset));
    WICK_TRY(draft->write(offset, {buffer.data(), got}));
    offset += static_cast<off_t>(got);
    if (got < buffer.size()) break;
  }
  ++progress.files;
  return draft;
}

class TreeSaver {
 public:
  TreeSaver(const Client& client, Progress& progress) : client_(client), progress_(progress) {}

  Result<void> save(const Path& folder, const Target& target) {
    return walk_.conclude_with(save_levels(folder, target), "a part of the tree may have been saved");
  }

 private:
  struct Folder {
    Local local;
    Target target;
    bool whole = false;
  };

  Result<void> save_levels(const Path& folder, const Target& target) {
    const Local top = WICK_TRY(offloaded(loop_, [&] { return describe_folder(folder); }));
    losses_.add(top);
    std::vector<std::vector<Folder>> levels{{{top, target}}};
    while (!levels.back().empty()) {
      std::vector<Folder> below;
      WICK_TRY(for_each(levels.back(), kDirectoryWidth, [&](Folder& one) {
        const Result<void> saved = save_folder(one, below);
        one.whole = saved.has_value();
        return levels.size() == 1 ? saved : walk_.pass_over(one.local.path.string(), saved);
      }));
      levels.push_back(std::move(below));
    }
    for (const std::vector<Folder>& level : levels) {
      WICK_TRY(for_each(level, kFileWidth, [&](const Folder& one) -> Result<void> {
        if (!one.whole) return {};
        return walk_.pass_over(one.local.path.string(),
                               offloaded(loop_, [&] { return require_same_names(one.local); }));
      }));
    }
    // Directories' times are set last and from the bottom up, since changing a name changes its directory's
    // time.
    for (; !levels.empty(); levels.pop_back()) {
      WICK_TRY(for_each(levels.back(), kFileWidth, [&](const Folder& one) -> Result<void> {
        if (!one.whole || one.target.names.empty()) return {};
        const auto set = walk_.note(names_.set_attributes(one.target, one.local.attributes()));
        return set ? Result<void>() : walk_.pass_over(one.local.path.string(), set.error());
      }));
    }
    if (const std::string lost = losses_.text(); !lost.empty()) print_error(lost);
    return {};
  }

  template <typename Items, typename Body>
  Result<void> for_each(Items&& items, size_t width, Body body) {
    return parallel_for(loop_, items.size(), width, [&](size_t index) { return body(items[index]); });
  }

  // Returns the directory, and whether this call made it.
  Result<std::pair<Capability, bool>> make_directory(const Folder& folder) {
    Result<Entry> entry = fail(Code::exists);
    if (!folder.target.names.empty())
      entry = walk_.note(names_.mkdir(folder.target, folder.local.attributes()));
    const bool is_new = entry.has_value();
    if (!entry && entry.error().code == Code::exists) entry = names_.lookup(folder.target);
    if (!entry) return fail(entry.error());
    if (entry->kind != EntryKind::directory)
      return fail(Code::not_directory, "the folder " + folder.local.path.string() + " would replace a file");
    WICK_TRY(require_rights(entry->capability, kWrite));
    return std::pair(entry->capability, is_new);
  }

  // Removes from `all` the files that the directory already has. If it cannot be listed, all of them stay.
  Result<void> drop_unchanged(const Capability& directory, std::vector<Local>& all) {
    std::map<std::string, Entry> saved;
    std::ignore = names_.list({directory}, [&](const Entry& entry) -> Result<void> {
      saved.emplace(entry.name, entry);
      return {};
    });
    WICK_TRY(for_each(all, kLargeFilesAtOnce, [&](Local& local) -> Result<void> {
      const auto entry = saved.find(local.path.filename());
      const bool saveable = S_ISREG(local.status.st_mode) || S_ISLNK(local.status.st_mode);
      if (saveable && entry != saved.end() && is_unchanged(client_, local, entry->second)) local.path.clear();
      return {};
    }));
    progress_.unchanged += std::erase_if(all, [](const Local& local) { return local.path.empty(); });
    return {};
  }

  Result<void> save_folder(const Folder& folder, std::vector<Folder>& below) {
    WICK_TRY(copy_.require_outside(folder.local.path, folder.local.status.st_ino));
    std::vector<Local> all = WICK_TRY(offloaded(loop_, [&] { return list_folder(folder.local.path); }));
    for (const Local& local : all) {
      if (!local.fault) losses_.add(local);
    }
    const auto [directory, is_new] = WICK_TRY(make_directory(folder));
    copy_.add(directory);
    if (!is_new) WICK_TRY(drop_unchanged(directory, all));
    std::vector<std::vector<Local>> batches;
    std::vector<Local> large;
    for (Local& local : all) {
      const mode_t mode = local.status.st_mode;
      if (!S_ISDIR(mode) && !S_ISREG(mode) && !S_ISLNK(mode) && !local.fault)
        local.fault = Error{Code::invalid, "it is not a file, a folder or a symlink"};
      if (local.fault) {
        WICK_TRY(walk_.pass_over(local.path.string(), *local.fault));
      } else if (S_ISDIR(mode)) {
        below.push_back({local, {directory, {local.path.filename()}}});
      } else if (local.status.st_size > kLargestBatched) {
        large.push_back(std::move(local));
      } else {
        if (batches.empty() || batches.back().size() == kBatchSize) batches.emplace_back();
        batches.back().push_back(std::move(local));
      }
    }
    WICK_TRY(for_each(batches, kBatchWidth, [&](std::vector<Local>& batch) {
      const Semaphore::Held slot = batch_slots_.acquire();
      return save_batch(directory, batch);
    }));
    return for_each(large, kLargeFilesAtOnce, [&](Local& local) {
      const Semaphore::Held slot = large_slots_.acquire();
      return save_batch(directory, {&local, 1});
    });
  }

  Result<void> save_batch(const Capability& directory, std::span<Local> batch) {
    std::vector<NameChange> changes;
    std::vector<std::unique_ptr<Draft>> drafts;
    const auto prepare = [&](Local& local) -> Result<void> {
      NameChange::Action action = NameChange::Symlink{local.points_to};
      if (!S_ISLNK(local.status.st_mode)) {
        std::unique_ptr<Draft> draft = WICK_TRY(read_into_draft(client_, local, progress_, false));
        action = WICK_TRY(draft->upload());
        drafts.push_back(std::move(draft));
      }
      changes.push_back({local.path.filename(), std::move(action), local.attributes()});
      return {};
    };
    WICK_TRY(for_each(batch, kFileWidth,
                      [&](Local& local) { return walk_.pass_over(local.path.string(), prepare(local)); }));
    return name_all(directory, changes, batch.front().path.parent_path());
  }

  // A batch is all or nothing, so one name that is refused has the others go one by one.
  Result<void> name_all(const Capability& directory, std::span<const NameChange> changes,
                        const Path& folder) {
    if (changes.empty()) return {};
    const auto named = walk_.note(names_.change(directory, changes));
    if (named) return {};
    if (changes.size() == 1 || !spoils_one_name(named.error()))
      return walk_.pass_over((folder / changes.front().name).string(), named.error());
    return for_each(changes, kFileWidth,
                    [&](const NameChange& change) { return name_all(directory, {&change, 1}, folder); });
  }

  const Client& client_;
  Progress& progress_;
  Loop& loop_ = client_.session.loop();
  Names names_{client_};
  Semaphore batch_slots_{loop_, kBatchesAtOnce};
  Semaphore large_slots_{loop_, kLargeFilesAtOnce};
  OwnCopy copy_{client_};
  Losses losses_;
  TreeProgress walk_{print_error};
};

// Checks that the directory exists, since a large save would otherwise find that out only at its end.
Result<void> check_parent(Names& names, Target target) {
  if (!target.names.empty()) target.names.pop_back();
  const Entry parent = WICK_TRY(names.lookup(target));
  if (parent.kind != EntryKind::directory) return fail(Code::not_directory, "its parent is not a directory");
  return require_rights(parent.capability, kWrite);
}

}  // namespace

Result<Entry> put_file(const Client& client, const Path& local, const Target& target, Progress& progress) {
  Names names(client);
  const bool is_stdin = local == "-";
  std::error_code ignored;
  const bool is_large = !is_stdin && std::filesystem::is_regular_file(local, ignored) &&
                        std::filesystem::file_size(local, ignored) > 16 * kReadSize;
  if (is_large && target.start.allows(kRead)) WICK_TRY(check_parent(names, target));
  if (is_stdin && target.names.empty()) return fail(Code::is_directory, "it is a directory; name the file");

  Local file{local};
  const std::unique_ptr<Draft> draft = WICK_TRY(read_into_draft(client, file, progress, true));
  const Upload upload = WICK_TRY(draft->upload());
  const NameOptions attributes =
      !is_stdin && S_ISREG(file.status.st_mode) ? file.attributes() : NameOptions();
  Result<Entry> saved = fail(Code::is_directory);
  if (!target.names.empty()) saved = names.save(target, upload, attributes);
  if (saved || saved.error().code != Code::is_directory || is_stdin) return saved;
  return names.save(target.child(local.filename()), upload, attributes);
}

Result<void> put_tree(const Client& client, const Path& local, const Target& target, Progress& progress) {
  return TreeSaver(client, progress).save(local, target);
}

}  // namespace wick::cli
