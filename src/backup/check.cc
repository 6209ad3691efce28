#include "backup/check.h"

#include <fmt/format.h>

#include "client/files/hash_tree.h"
#include "platform/linux/offloaded.h"

namespace wick::backup {
namespace {

constexpr size_t kFilesAtOnce = 8;
constexpr size_t kChunksAtOnce = 8;
constexpr size_t kReadsAtOnce = 16;

class Checker {
 public:
  Checker(Pieces& pieces, const std::string& backup, Depth depth, const Watcher& watcher)
      : pieces_(pieces), backup_(backup), depth_(depth), watcher_(watcher) {}

  Result<void> run(const stored::Name& top, const std::string& path) {
    if (is_whole(top, path)) return {};
    return fail(Code::corrupt, fmt::format("the backup {} is not whole: it lacks {}{}", backup_, first_fault_,
                                           faults_ > 1 ? fmt::format(", and {} more", faults_ - 1) : ""));
  }

 private:
  bool note_fault(const std::string& what, const Error& error) {
    watcher_.remark(fmt::format("{} lacks {}: {}", backup_, what, error.message));
    if (faults_++ == 0) first_fault_ = what;
    return false;
  }

  Pieces::Place* need(std::string_view hash, bool is_of_tree) {
    const Result<Hash> key = hash_from(hash);
    Pieces::Place* place = key ? pieces_.find(*key) : nullptr;
    if (place == nullptr) return nullptr;
    place->is_needed = true;
    place->is_of_tree |= is_of_tree;
    return place;
  }

  Result<Bytes> check_piece(files::Position position, const Hash& hash) {
    const Pieces::Place* place = need(view_of(hash), position.level > 0);
    if (place != nullptr && position.level == 0 && (depth_ == Depth::trees || place->is_sound))
      return Bytes();
    const Semaphore::Held turn = reads_.acquire();
    return pieces_.read(hash);
  }

  Result<void> check_file(const stored::Name& file) {
    if (file.size() == 0) return {};
    const files::Position root = files::TreeShape(file.size()).root();
    const Bytes node = WICK_TRY(check_piece(root, WICK_TRY(hash_from(file.content()))));
    return files::visit_below(loop_, root, node, depth_ == Depth::bytes ? kChunksAtOnce : 1,
                              std::bind_front(&Checker::check_piece, this));
  }

  bool is_whole(const stored::Name& name, const std::string& path) {
    if (name.kind() == stored::Name::DIRECTORY) return is_whole_directory(name, path);
    if (name.kind() != stored::Name::FILE) return true;
    const Result<void> checked = check_file(name);
    return checked || note_fault(path, checked.error());
  }

  bool is_whole_directory(const stored::Name& directory, const std::string& path) {
    // Backups share most of their listings.
    if (const Pieces::Place* place = need(directory.content(), true);
        place != nullptr && place->is_whole_listing)
      return true;
    const Result<stored::Listing> listing = read_listing(pieces_, directory);
    if (!listing) return note_fault("all the names in " + path, listing.error());
    for (const std::string& page : listing->pages()) need(page, true);
    bool whole = true;
    const auto check_batch = [&](Batch batch) {
      std::vector<const stored::Name*> directories;
      std::vector<const stored::Name*> others;
      for (const stored::Name& name : batch)
        (name.kind() == stored::Name::DIRECTORY ? directories : others).push_back(&name);
      const auto check = [&](const stored::Name& name) {
        if (!is_whole(name, path_in(path, name.name()))) whole = false;
        return Result<void>();
      };
      std::ignore =
          parallel_for(loop_, others.size(), kFilesAtOnce, [&](size_t each) { return check(*others[each]); });
      return for_subdirectories(loop_, turns_, directories.size(),
                                [&](size_t each) { return check(*directories[each]); });
    };
    std::ignore = each_batch(pieces_, *listing, check_batch, [&](const Error& error) {
      whole = note_fault("some of the names in " + path, error);
      return Result<void>();
    });
    need(directory.content(), true)->is_whole_listing = whole;
    return whole;
  }

  Pieces& pieces_;
  const std::string& backup_;
  Depth depth_;
  const Watcher& watcher_;
  Loop& loop_ = pieces_.loop();
  Semaphore turns_{loop_, kDirectoriesAtOnce};
  Semaphore reads_{loop_, kReadsAtOnce};
  uint64_t faults_ = 0;
  std::string first_fault_;
};

using Check = std::function<Result<void>(const Backup&)>;

// One that is not whole does not keep the others from being checked.
Result<std::vector<Summary>> check_each(Loop& loop, const Vault& vault, const std::vector<std::string>& names,
                                        const Check& check) {
  std::vector<Summary> whole;
  std::string faults;
  for (const std::string& name : names) {
    const Result<Backup> backup = offloaded(loop, [&] { return vault.read_backup(name); });
    const Result<void> checked = backup ? check(*backup) : fail(backup.error());
    if (checked) whole.push_back(backup->summary());
    if (!checked) faults += checked.error().message + "; ";
  }
  if (faults.empty()) return whole;
  return fail(Code::corrupt,
              faults + (whole.empty() ? "no backup there is whole"
                                      : "the newest without such a fault is " + whole.back().name));
}

}  // namespace

Result<void> check_tree(Pieces& pieces, const std::string& backup, const stored::Name& top,
                        const std::string& path, Depth depth, const Watcher& watcher) {
  return Checker(pieces, backup, depth, watcher).run(top, path);
}

Result<std::vector<Summary>> list(Loop& loop, const Path& folder) {
  const Vault vault = WICK_TRY(offloaded(loop, [&] { return Vault::open(folder, Vault::Use::read); }));
  return check_each(loop, vault, WICK_TRY(offloaded(loop, [&] { return vault.backup_names(); })),
                    [](const Backup&) { return Result<void>(); });
}

Result<std::vector<Summary>> verify(Loop& loop, const Path& folder, const Watcher& watcher) {
  const Vault vault = WICK_TRY(offloaded(loop, [&] { return Vault::open(folder, Vault::Use::read); }));
  // The names come before the packs, since a backup may be added meanwhile.
  const std::vector<std::string> names = WICK_TRY(offloaded(loop, [&] { return vault.backup_names(); }));
  if (names.empty()) return fail(Code::not_found, folder.string() + " holds no finished backup");
  Pieces pieces(loop, vault, watcher);
  WICK_TRY(pieces.load(Pieces::Reading::everything));
  return check_each(loop, vault, names, [&](const Backup& backup) {
    return check_tree(pieces, backup.name, backup.manifest.top(), "/", Depth::trees, watcher);
  });
}

}  // namespace wick::backup
