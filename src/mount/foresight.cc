#include "mount/foresight.h"

#include <ranges>
#include <set>

#include "client/cached_directories.h"
#include "client/name_cache.h"

namespace wick::mount {
namespace {

constexpr size_t kLookupsAtOnce = 16;
// Conditions are not weighed, so a source may seem to include far more than it does.
constexpr size_t kMostIncludes = 8192;
constexpr uint64_t kMostHeaderBytes = 32 << 20;
// The job's own requests must not wait behind the guesses.
constexpr Duration kSlice = 50us;

class Foresight {
 public:
  explicit Foresight(Tree& tree) : tree_(tree), root_(tree.inodes.at(FUSE_ROOT_ID)) {}

  void run(const Guesses& guesses) {
    tree_.foreseeing = !guesses.sources.empty();
    const Finally done([&] { tree_.foreseeing = false; });
    Threads threads(tree_.loop);
    header_folders_.resize(guesses.header_folders.size());
    for (const std::string& path : guesses.sources) threads.spawn([&] { queue(find(root_, path)); });
    for (size_t index = 0; index < header_folders_.size(); ++index) {
      threads.spawn(
          [&, index] { header_folders_[index] = fetch_whole(find(root_, guesses.header_folders[index])); });
    }
    Threads others(tree_.loop);
    for (const std::string& path : guesses.paths) {
      others.spawn([&] {
        const Located last_known = find(root_, path, /*hasty=*/true);
        start_fetching(last_known);
        const Located now = find(root_, path);
        if (now.entry.capability != last_known.entry.capability) start_fetching(now);
      });
    }
    threads.join();
    while (!queued_.empty()) follow_includes(std::exchange(queued_, {}));
    others.join();
  }

 private:
  struct Located {
    InodeRef parent;  // Null if there is no such name, or it cannot be reached. The job will hear why.
    Entry entry;
  };

  InodeRef directory_at(const Located& found) {
    if (!found.parent || found.entry.kind != EntryKind::directory) return nullptr;
    return found.entry.name.empty() ? found.parent : tree_.inodes.find_or_add(found.parent, found.entry);
  }

  // A path that ends at a directory without naming it gives that directory, and an entry with no name.
  // A `hasty` search takes what was last known without waiting for a lease: at worst it fetches old bytes.
  Located find(const InodeRef& start, std::string_view path, bool hasty = false) {
    Located found{start, {.kind = EntryKind::directory}};
    for (const auto part : std::views::split(path, '/')) {
      const std::string name(part.begin(), part.end());
      if (name.empty() || name == ".") continue;
      const InodeRef directory = directory_at(found);
      if (!directory || name.size() > kMaxNameSize) return {};
      if (name == "..") {
        found = {directory->parent, {.kind = EntryKind::directory}};
        continue;
      }
      NameCache& names = tree_.client.session.name_cache();
      const CachedDirectory* cached = hasty ? names.cached(directory->entry.capability) : nullptr;
      if (const auto* known = cached == nullptr ? nullptr : cached->find(name); known != nullptr && *known) {
        found = {directory, **known};
        continue;
      }
      auto answer = names.lookup(tree_.client, directory->entry.capability, name);
      if (!answer) return {};
      tree_.index.looked_up(*directory, name);
      if (!answer->value) return {};
      found = {directory, std::move(*answer->value)};
    }
    return found;
  }

  // Asking for a directory's time fetches it.
  void enter(const Located& found) {
    if (const InodeRef directory = directory_at(found))
      std::ignore =
          tree_.client.session.name_cache().directory_time(tree_.client, directory->entry.capability);
  }

  // Nearly every header is looked for in it, so that pays however large it is.
  InodeRef fetch_whole(const Located& found) {
    InodeRef directory = directory_at(found);
    if (!directory) return nullptr;
    NameCache& names = tree_.client.session.name_cache();
    const CachedDirectory* cached = names.cached(directory->entry.capability);
    if (cached == nullptr || !cached->whole())
      std::ignore = names.list_page(tree_.client, directory->entry.capability, {});
    return directory;
  }

  void start_fetching(const Located& found) {
    if (found.parent && found.entry.kind == EntryKind::file)
      Files(tree_.client).prefetch(std::array{found.entry.file()});
    enter(found);
  }

  void queue(Located found) {
    if (!found.parent || !IndexFeeder::takes(found.entry) ||
        !seen_.insert(found.entry.capability.object).second)
      return;
    bytes_ += found.entry.size;
    if (bytes_ <= kMostHeaderBytes) queued_.push_back(std::move(found));
  }

  void follow_includes(const std::vector<Located>& files) {
    std::vector<File> batch;
    batch.reserve(files.size());
    for (const Located& file : files) batch.push_back(file.entry.file());
    Files(tree_.client).prefetch(batch);

    // Each with the folder to try before the search path, if any.
    std::vector<std::pair<InodeRef, std::string>> wanted;
    for (const Located& file : files) {
      pause_now_and_then();
      const Bytes text = tree_.index.copy_file(*file.parent, file.entry).value_or(Bytes());
      for (const Include& include : includes_of(text.view())) {
        const InodeRef first = include.quoted ? file.parent : nullptr;
        if (asked_.size() < kMostIncludes && asked_.emplace(first ? first->id : 0, include.path).second) {
          wanted.emplace_back(first, include.path);
        }
      }
    }
    std::ignore = parallel_for(tree_.loop, wanted.size(), kLookupsAtOnce, [&](size_t index) -> Result<void> {
      pause_now_and_then();
      const auto& [first, path] = wanted[index];
      Located found = find(first, path);
      for (auto folder = header_folders_.begin(); !found.parent && folder != header_folders_.end();
           ++folder) {
        found = find(*folder, path);
      }
      queue(std::move(found));
      return {};
    });
  }

  void pause_now_and_then() {
    if (tree_.loop.now() < slice_ends_) return;
    tree_.loop.yield();
    slice_ends_ = tree_.loop.now() + kSlice;
  }

  Tree& tree_;
  InodeRef root_;
  std::vector<InodeRef> header_folders_;
  std::vector<Located> queued_;
  std::set<uint64_t> seen_;
  std::set<std::pair<uint64_t, std::string>> asked_;
  uint64_t bytes_ = 0;
  Instant slice_ends_{};
};

}  // namespace

void foresee(Tree& tree, const Guesses& guesses) { Foresight(tree).run(guesses); }

}  // namespace wick::mount
