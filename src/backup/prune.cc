// Pruning removes manifests first, and a pack only once the pieces that are still needed are on the disk
// elsewhere. So it can be killed at any moment.
#include "backup/check.h"
#include "platform/linux/offloaded.h"

namespace wick::backup {
namespace {

// A pack is copied only if that gives back at least a tenth of it.
constexpr uint64_t kLeastWaste = 10;
// It needs no more free space than this.
constexpr uint64_t kCopiedAtOnce = 256 << 20;
constexpr size_t kReadsAtOnce = 8;

class Pruner {
 public:
  Pruner(Pieces& pieces, const Watcher& watcher) : pieces_(pieces), watcher_(watcher) {}

  Result<uint64_t> run() {
    std::vector<uint32_t> wasteful;
    // The packs that need no copying go first, since the disk may be full.
    for (const uint32_t pack : WICK_TRY(offloaded(loop_, [&] { return vault_.pack_numbers(); }))) {
      const Contents contents = WICK_TRY(examine(pack));
      if (contents.kept.empty()) WICK_TRY(remove(pack));
      if (!contents.kept.empty() && contents.is_wasteful) wasteful.push_back(pack);
    }
    std::vector<uint32_t> copied;
    uint64_t since = watcher_.bytes;
    for (const uint32_t pack : wasteful) {
      WICK_TRY(copy(WICK_TRY(examine(pack)).kept));
      copied.push_back(pack);
      if (watcher_.bytes < since + kCopiedAtOnce && pack != wasteful.back()) continue;
      since = watcher_.bytes;
      WICK_TRY(pieces_.flush());
      for (const uint32_t old : std::exchange(copied, {})) WICK_TRY(remove(old));
    }
    return removed_ - std::min(removed_, pieces_.written());
  }

 private:
  struct Contents {
    std::vector<Pieces::Row> kept;
    bool is_wasteful = false;
  };

  // The kept backups are whole without the packs whose tables were damaged from the start.
  Result<Contents> examine(uint32_t pack) {
    const auto rows = offloaded(loop_, [&] { return pieces_.rows_of(pack); });
    if (!rows && !pieces_.has_loaded(pack) && rows.error().code == Code::corrupt) return Contents();
    if (!rows) return fail(rows.error());
    Contents contents;
    uint64_t all = 0;
    uint64_t waste = 0;
    for (const auto& [hash, place] : *rows) {
      all += place.size;
      const Pieces::Place* newest = pieces_.find(hash);
      if (newest != nullptr && newest->is_needed && newest->pack == pack) {
        contents.kept.push_back({hash, *newest});
        continue;
      }
      waste += place.size;
      // This copy may be the only good one.
      if (newest != nullptr && newest->is_needed && !newest->is_sound) WICK_TRY(pieces_.read(hash));
    }
    contents.is_wasteful =
        kLeastWaste * waste >= all || offloaded(loop_, [&] { return vault_.has_damage(pack); });
    return contents;
  }

  Result<void> copy(const std::vector<Pieces::Row>& rows) {
    return parallel_for(loop_, rows.size(), kReadsAtOnce, [&](size_t index) -> Result<void> {
      const auto& [hash, place] = rows[index];
      watcher_.bytes += place.size;
      return pieces_.add_again(place.is_of_tree ? Pieces::Kind::tree : Pieces::Kind::data, hash,
                               WICK_TRY(pieces_.read(hash)));
    });
  }

  Result<void> remove(uint32_t pack) {
    return offloaded(loop_, [&] {
      std::error_code error;
      const uintmax_t size = std::filesystem::file_size(vault_.pack_path(pack), error);
      if (!error) removed_ += size;
      return vault_.remove_pack(pack);
    });
  }

  Pieces& pieces_;
  const Watcher& watcher_;
  Loop& loop_ = pieces_.loop();
  const Vault& vault_ = pieces_.vault();
  uint64_t removed_ = 0;
};

}  // namespace

Result<Pruned> prune(Loop& loop, const Path& folder, size_t keep,
                     const std::function<Result<void>(const std::vector<std::string>&)>& confirm,
                     const Watcher& watcher) {
  if (keep == 0) return fail(Code::invalid, "at least one backup must be kept");
  const Vault vault = WICK_TRY(offloaded(loop, [&] { return Vault::open(folder, Vault::Use::prune); }));
  const std::vector<std::string> names = WICK_TRY(offloaded(loop, [&] { return vault.backup_names(); }));
  if (names.empty()) return fail(Code::not_found, folder.string() + " holds no finished backup");
  const auto kept = std::span(names).last(std::min(keep, names.size()));
  Pruned pruned{{names.begin(), names.end() - std::ssize(kept)}};
  if (!pruned.removed.empty()) WICK_TRY(confirm(pruned.removed));
  Pieces pieces(loop, vault, watcher);
  // One that is about to go may be the last whole one, and only the bytes can tell.
  WICK_TRY(pieces.load(pruned.removed.empty() ? Pieces::Reading::tables : Pieces::Reading::everything));
  for (const std::string& name : kept) {
    const Result<Backup> backup = offloaded(loop, [&] { return vault.read_backup(name); });
    const Result<void> whole =
        backup ? check_tree(pieces, name, backup->manifest.top(), "/", Depth::trees, watcher)
               : fail(backup.error());
    if (!whole) return fail(whole.error().code, whole.error().message + "; so nothing has been removed");
  }
  const auto remove = [&]() -> Result<uint64_t> {
    for (const std::string& name : pruned.removed)
      WICK_TRY(offloaded(loop, [&] { return vault.remove_backup(name); }));
    return Pruner(pieces, watcher).run();
  };
  const Result<uint64_t> freed = remove();
  if (!freed) return fail(Code::incomplete, freed.error().message + "; give the command again to go on");
  pruned.freed = *freed;
  return pruned;
}

}  // namespace wick::backup
