// A backup reads a snapshot of the root, and adds the pieces that the folder lacks. Each entry has its file's
// hash, so an unchanged file is not read, and of an edited one only the changed chunks are.
//
// The manifest is written last. A run that is killed leaves only pieces, which the next one finds.
#include <fmt/format.h>

#include "backup/inventory.h"
#include "backup/listings.h"
#include "backup/studio.h"
#include "client/files/file_cache.h"
#include "client/names/past_versions.h"
#include "client/names/still_tree.h"
#include "platform/linux/offloaded.h"
#include "protocol/frozen.h"

namespace wick::backup {
namespace {

using Item = proto::InventoryPage::Item;
using files::OpenFile;
using stored::Name;

constexpr size_t kSmallInABatch = 128;
constexpr uint64_t kBatchBytes = 2 << 20;
constexpr size_t kBatchesAtOnce = 12;
constexpr size_t kLargeAtOnce = 32;
constexpr size_t kChunksOfAFile = 64;
constexpr size_t kChunksAtOnce = 96;

Name name_from(const Item& item) {
  const proto::NameEntry& entry = item.entry();
  Name name;
  name.set_name(entry.name());
  name.set_mode(entry.mode());
  name.set_dropped_rights(kAllRights & ~item.rights());
  name.set_sealed(entry.sealed());
  name.set_guard(static_cast<Name::Guard>(item.guard()));
  const Author author = author_from(item.by());
  name.set_user(author.user);
  name.set_node(author.node);
  name.set_job(author.job);
  if (entry.home()) {
    name.set_kind(Name::DIRECTORY);
    if (entry.is_show()) name.set_show(entry.name());
    name.set_object(live_number(item.tie().object()));
    return name;
  }
  name.set_is_members_link(entry.is_show());
  name.set_is_outdated(entry.outdated());
  name.set_modified(entry.modified());
  name.set_object(item.tie().object());
  name.set_generation(item.tie().generation());
  name.set_grant(item.tie().grant());
  name.set_revoked(item.state() == proto::TieVerdict::REVOKED);
  name.set_hard_link(entry.link_set() != 0 || entry.links() < kSeveralNames ? entry.link_set()
                                                                            : entry.serial());
  for (const proto::Dependence& dependence : item.anchors()) {
    stored::Anchor& anchor = *name.add_anchors();
    anchor.set_directory(dependence.directory());
    anchor.set_account(dependence.account());
    anchor.set_is_show(dependence.is_show());
    anchor.set_membership(dependence.membership());
  }
  const auto kind = static_cast<EntryKind>(entry.kind());
  if (kind == EntryKind::file) name.set_size(entry.size());
  if (kind == EntryKind::directory) name.set_kind(Name::DIRECTORY_LINK);
  if (kind == EntryKind::symlink) {
    name.set_kind(Name::SYMLINK);
    name.set_content(entry.content());
  }
  return name;
}

class Saver {
 public:
  Saver(const Inventory& inventory, Pieces& pieces, stored::Manifest& manifest, const Watcher& watcher)
      : inventory_(inventory), pieces_(pieces), manifest_(manifest), watcher_(watcher) {}

  // Fills in what only the directory itself knows, and gives its generation.
  Result<uint64_t> save_directory(uint64_t frozen, const std::string& path, Name& home) {
    ListingWriter writer(pieces_);
    for (std::string after;;) {
      const proto::InventoryPage page = WICK_TRY(inventory_.list(frozen, after));
      if (page.cut() != cut_.value_or(page.cut()))
        return fail(Code::bad_capability, "its snapshot has ended");
      cut_ = page.cut();
      for (std::optional<Name>& name : WICK_TRY(save_page(page, path))) {
        if (name) WICK_TRY(writer.add(*std::move(name)));
      }
      if (page.more()) {
        after = page.items().rbegin()->entry().name();
        continue;
      }
      manifest_.set_cluster(page.cluster());
      writer.listing.set_modified(page.modified());
      writer.listing.set_snapshot_every(page.snapshot_every());
      writer.listing.set_snapshot_keep(page.snapshot_keep());
      if (page.quota().has_bytes()) writer.listing.set_most_bytes(page.quota().bytes());
      if (page.quota().has_files()) writer.listing.set_most_files(page.quota().files());
      writer.listing.set_is_administrators_quota(page.quota().by_administrator());
      writer.listing.set_retention(page.retention());
      home.set_sealed(page.sealed());
      if (!home.show().empty()) add_show(page, home);
      home.set_content(WICK_TRY(writer.finish()));
      return page.generation();
    }
  }

 private:
  // A file of which the folder may lack something. If that cannot be had, it loses its name.
  struct Wanted {
    File file;
    std::optional<Name>* name;
  };

  void add_show(const proto::InventoryPage& page, Name& home) {
    if (!page.show().empty()) home.set_show(page.show());
    for (const proto::Enrolment& enrolment : page.members()) {
      stored::Member& member = *manifest_.add_members();
      member.set_show(home.object());
      member.set_user(enrolment.member().user());
      member.set_rights(enrolment.member().rights());
      *member.mutable_path() = enrolment.member().path();
      member.set_membership(enrolment.membership());
      member.set_folder(enrolment.folder());
      member.set_link(enrolment.link());
    }
  }

  Result<bool> is_left_out(const Item& item, const std::string& directory) const {
    const std::string& name = item.entry().name();
    const bool is_home = item.entry().home();
    if (is_home && directory == "/" && name.starts_with(kWholeRestore))
      return fail(Code::invalid, "this cluster is still being restored; finish that first");
    if (is_home && directory == "/" && name.starts_with(kPartialRestore)) {
      watcher_.remark(path_in(directory, name) + " is left out: it is a restore that has not finished");
      return true;
    }
    const bool is_other = static_cast<EntryKind>(item.entry().kind()) == EntryKind::other;
    if (!is_other && item.state() != proto::TieVerdict::GONE) return false;
    watcher_.remark(
        fmt::format("{} is left out: it stands for {}", path_in(directory, name),
                    is_other ? "a job, a segment or a service" : "something that has been destroyed"));
    return true;
  }

  Result<std::vector<std::optional<Name>>> save_page(const proto::InventoryPage& page,
                                                     const std::string& path) {
    std::vector<std::optional<Name>> names(page.items_size());
    std::vector<int> homes;
    std::vector<Wanted> large;
    std::vector<std::vector<Wanted>> batches;
    uint64_t in_batch = kBatchBytes;
    for (int index = 0; index < page.items_size(); ++index) {
      const Item& item = page.items(index);
      if (WICK_TRY(is_left_out(item, path))) continue;
      Name& name = names[index].emplace(name_from(item));
      if (name.kind() == Name::DIRECTORY) homes.push_back(index);
      if (name.kind() != Name::FILE) continue;
      manifest_.set_files(++watcher_.files);
      manifest_.set_bytes(manifest_.bytes() + name.size());
      if (name.size() == 0) continue;
      const Hash root = WICK_TRY(files::Content::parse(item.entry().content())).root;
      name.set_content(std::string(view_of(root)));
      if (name.size() <= files::kChunkSize && pieces_.find(root) != nullptr) continue;
      Wanted wanted{
          {WICK_TRY(Capability::from_wire(item.entry().capability())), name.size(), item.entry().content()},
          &names[index]};
      if (name.size() > files::kChunkSize) {
        large.push_back(std::move(wanted));
        continue;
      }
      if (in_batch >= kBatchBytes || batches.back().size() == kSmallInABatch) {
        batches.emplace_back();
        in_batch = 0;
      }
      in_batch += name.size();
      batches.back().push_back(std::move(wanted));
    }
    WICK_TRY(parallel_for(loop_, batches.size(), kBatchesAtOnce,
                          [&](size_t index) { return save_small(batches[index], path); }));
    WICK_TRY(parallel_for(loop_, large.size(), kLargeAtOnce, [&](size_t index) {
      const Semaphore::Held turn = large_.acquire();
      return save_file(large[index], path);
    }));
    WICK_TRY(for_subdirectories(loop_, turns_, homes.size(), [&](size_t index) -> Result<void> {
      const proto::Tie& tie = page.items(homes[index]).tie();
      Name& home = *names[homes[index]];
      const uint64_t generation = WICK_TRY(save_directory(tie.object(), path_in(path, home.name()), home));
      home.set_revoked(generation != tie.generation());
      return {};
    }));
    return names;
  }

  Result<void> save_small(std::vector<Wanted>& batch, const std::string& path) {
    const Semaphore::Held turn = batches_.acquire();
    std::vector<File> all;
    all.reserve(batch.size());
    for (const Wanted& wanted : batch) all.push_back(wanted.file);
    Files(client_).prefetch(all);
    for (Wanted& wanted : batch) WICK_TRY(save_file(wanted, path));
    return {};
  }

  Result<void> save_file(Wanted& wanted, const std::string& directory) {
    Result<void> saved = save_pieces(wanted.file);
    // It may have been revoked or destroyed since it was listed.
    if (!saved && (saved.error().code == Code::bad_capability || saved.error().code == Code::not_found)) {
      const Result<Capability> present = inventory_.capability(wanted.file.capability.object);
      saved =
          present ? save_pieces({*present, wanted.file.size, wanted.file.content}) : fail(present.error());
      if (!present && present.error().code == Code::not_found)
        return leave_out(wanted, directory, saved.error());
    }
    if (saved || !pieces_.outcome()) return pieces_.outcome();
    if (saved.error().code != Code::corrupt)
      return fail(saved.error().code,
                  path_in(directory, (*wanted.name)->name()) + ": " + saved.error().message);
    manifest_.set_lost_files(manifest_.lost_files() + 1);
    return leave_out(wanted, directory, saved.error());
  }

  Result<void> leave_out(Wanted& wanted, const std::string& directory, const Error& why) {
    watcher_.remark(
        fmt::format("{} is left out: {}", path_in(directory, (*wanted.name)->name()), why.message));
    wanted.name->reset();
    manifest_.set_files(--watcher_.files);
    manifest_.set_bytes(manifest_.bytes() - wanted.file.size);
    return {};
  }

  Result<void> save_pieces(const File& saved) {
    const OpenFile file = WICK_TRY(OpenFile::from(saved));
    const auto save = [&](files::Position position, const Hash& hash) {
      return save_piece(file, position, hash);
    };
    const files::Position root = file.shape().root();
    return files::visit_below(loop_, root, WICK_TRY(save(root, file.content.root)), kChunksOfAFile, save);
  }

  // Gives a node's bytes.
  Result<Bytes> save_piece(const OpenFile& file, files::Position position, const Hash& hash) {
    const bool is_node = position.level > 0;
    if (pieces_.find(hash) != nullptr) {
      if (!is_node) return Bytes();
      if (Result<Bytes> node = pieces_.read(hash)) return node;
    }
    const Semaphore::Held turn = chunks_.acquire();
    Bytes bytes = WICK_TRY(client_.session.file_cache().fetcher.get(file, position, client_.timeout));
    watcher_.bytes += bytes.size();
    WICK_TRY(pieces_.add_again(is_node ? Pieces::Kind::tree : Pieces::Kind::data, hash, bytes));
    return bytes;
  }

  const Inventory& inventory_;
  Pieces& pieces_;
  stored::Manifest& manifest_;
  const Watcher& watcher_;
  const Client& client_ = inventory_.client();
  Loop& loop_ = pieces_.loop();
  std::optional<uint64_t> cut_;
  Semaphore turns_{loop_, kDirectoriesAtOnce};
  Semaphore batches_{loop_, kBatchesAtOnce};
  Semaphore large_{loop_, kLargeAtOnce};
  Semaphore chunks_{loop_, kChunksAtOnce};
};

}  // namespace

Result<Created> create(const Client& founder, const Path& folder, const Watcher& watcher) {
  Loop& loop = founder.session.loop();
  const Inventory inventory = WICK_TRY(Inventory::of(founder));
  // A login that does not work must leave no folder behind.
  WICK_TRY(inventory.list(kRootDirectory, {}));
  const Vault vault = WICK_TRY(offloaded(loop, [&] { return Vault::open(folder, Vault::Use::add); }));
  Pieces pieces(loop, vault, watcher);
  WICK_TRY(pieces.load(Pieces::Reading::tables));

  stored::Manifest manifest;
  StillTree still(founder);
  const auto save = [&]() -> Result<void> {
    const Capability top = WICK_TRY(still.borrow(founder.login.root, founder.deadline()));
    manifest.set_taken(loop.wall_time());
    WICK_TRY(save_studio(founder, manifest));
    Name& home = *manifest.mutable_top();
    home.set_kind(Name::DIRECTORY);
    home.set_mode(0755);
    home.set_object(kRootDirectory);
    WICK_TRY(Saver(inventory, pieces, manifest, watcher).save_directory(top.object, "/", home));
    return {};
  };
  Result<void> saved = save();
  still.let_go();
  if (const Result<void> flushed = pieces.flush(); saved) saved = flushed;
  const Result<Backup> backup =
      saved ? offloaded(loop, [&] { return vault.add_backup(manifest); }) : fail(saved.error());
  if (!backup) {
    return fail(
        backup.error().code,
        backup.error().message + "; no backup has been added, and the next try goes on from what is written");
  }
  if (manifest.lost_files() == 0) return Created{backup->summary(), pieces.written()};
  return fail(Code::incomplete,
              fmt::format("the backup {} has been made, but the cluster could not read {} of its files",
                          backup->name, manifest.lost_files()));
}

}  // namespace wick::backup
