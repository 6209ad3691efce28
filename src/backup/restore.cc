// A restore keeps a *mark* in the root until it has finished: a directory whose name says what is being
// restored, by which the same command knows to go on. A whole cluster is built in place, and its logins are
// handed out last. One path is built in the mark, and then renamed.
#include <fmt/format.h>
#include <xxhash.h>

#include "backup/check.h"
#include "backup/planter.h"
#include "client/connect/admin.h"
#include "platform/linux/offloaded.h"
#include "wick/snapshots.h"

namespace wick::backup {
namespace {

using stored::Name;

// The one path has these names in the mark: while it is being built, and afterwards.
constexpr const char* kUnfinished = "unfinished";
constexpr const char* kFinished = "finished";
constexpr size_t kMovesAtOnce = 16;

Result<std::optional<Entry>> look_for(Names& names, const Target& target) {
  Result<Entry> entry = names.lookup(target);
  if (!entry && entry.error().code == Code::not_found) return std::nullopt;
  return WICK_TRY(std::move(entry));
}

class Restore {
 public:
  Restore(const Inventory& inventory, Pieces& pieces, const Backup& backup, const RestoreOptions& options,
          const Watcher& watcher)
      : inventory_(inventory), pieces_(pieces), backup_(backup), options_(options), watcher_(watcher) {}

  Result<void> run() {
    if (options_.only) WICK_TRY(find_top());
    const std::string purpose =
        top_.SerializeAsString() + (options_.only ? path_ + options_.to.value_or("") : "");
    const Target mark{root_,
                      {fmt::format("{}{:016x}", options_.only ? kPartialRestore : kWholeRestore,
                                   XXH3_64bits(purpose.data(), purpose.size()))}};
    const auto alone =
        names_.reserve({root_, {options_.only ? mark.names.back() + ".live" : std::string(kWholeRestore)}});
    if (!alone && alone.error().code == Code::exists)
      return fail(Code::exists, "another such restore is running");
    if (!alone) return fail(alone.error());
    const Result<void> done = run_alone(mark);
    std::ignore = (*alone)->release();
    return done;
  }

 private:
  Result<void> run_alone(const Target& mark) {
    std::optional<Entry> made = WICK_TRY(look_for(names_, mark));
    if (!made) WICK_TRY(options_.only ? require_free_destination() : require_new_cluster());
    if (!options_.salvages) {
      // The first run has read all the bytes.
      const auto whole =
          check_tree(pieces_, backup_.name, top_, path_, made ? Depth::trees : Depth::bytes, watcher_);
      if (!whole)
        return fail(Code::corrupt,
                    whole.error().message + "; --from names an earlier one, and --salvage restores the rest");
    }
    if (!made) made = WICK_TRY(names_.mkdir(mark, {.mode = 0700}));
    const Result<uint64_t> passed_over = restore_under(mark, *made);
    if (!passed_over) {
      return fail(
          passed_over.error().code == Code::outcome_unknown ? Code::outcome_unknown : Code::incomplete,
          passed_over.error().message + "; give the same command again to go on");
    }
    if (*passed_over == 0) return {};
    return fail(
        Code::incomplete,
        fmt::format("{} files, lists of names or settings could not be restored, and the rest is done",
                    *passed_over));
  }

  Result<void> find_top() {
    destination_ = WICK_TRY(names_.target(options_.to.value_or(*options_.only)));
    const Target inside = WICK_TRY(names_.target(*options_.only));
    if (inside.start != root_)
      return fail(Code::invalid, "--only takes a path from the administrator's root");
    for (const std::string& wanted : inside.names) {
      if (top_.kind() != Name::DIRECTORY)
        return fail(Code::not_directory,
                    path_ + (top_.kind() == Name::DIRECTORY_LINK
                                 ? " is a link in the backup; give the path of its directory's home"
                                 : " is not a directory in the backup"));
      std::optional<Name> found;
      std::optional<Error> damage;
      const auto lost = [&](const Error& error) {
        damage = error;
        return Result<void>();
      };
      const auto search = [&](Batch names) {
        if (const auto name = std::ranges::find(names, wanted, &Name::name); name != names.end())
          found = *name;
        return Result<void>();
      };
      const Result<stored::Listing> listing = read_listing(pieces_, top_);
      WICK_TRY(listing ? each_batch(pieces_, *listing, search, lost) : lost(listing.error()));
      if (!found && damage)
        return fail(Code::corrupt,
                    fmt::format("the backup {} lacks names in {}: {}", backup_.name, path_, damage->message));
      path_ = path_in(path_, wanted);
      if (!found) return fail(Code::not_found, fmt::format("the backup {} has no {}", backup_.name, path_));
      top_ = *std::move(found);
    }
    return {};
  }

  Result<void> require_new_cluster() {
    const std::vector<Entry> entries = WICK_TRY(names_.list_page(root_, {}));
    if (std::ranges::any_of(entries,
                            [](const Entry& entry) { return entry.name.starts_with(kWholeRestore); }))
      return fail(Code::not_empty,
                  "another backup has been partly restored into this cluster; name it with --from");
    const std::vector<proto::Account> accounts = WICK_TRY(WICK_TRY(Admin::of(client_)).accounts());
    if (entries.empty() && std::ranges::count_if(accounts, is_user) == 1) return {};
    return fail(Code::not_empty,
                "this cluster has files or users, and a whole backup goes only into a new one; --only "
                "restores one path");
  }

  // An empty directory stays and is filled, since it may be a user's root, or shared.
  Result<void> require_free_destination() {
    const std::optional<Entry> there = WICK_TRY(look_for(names_, destination_));
    if (!there || (can_fill(*there) && WICK_TRY(names_.list_page(there->capability, {})).empty())) return {};
    return fail(Code::exists,
                options_.to.value_or(path_) + " exists; move it away, or give another place with --to");
  }

  bool can_fill(const Entry& there) const {
    return there.kind == EntryKind::directory && !there.sealed && there.capability.allows(kRead | kWrite) &&
           top_.kind() == Name::DIRECTORY && !top_.sealed();
  }

  Result<uint64_t> restore_under(const Target& mark, const Entry& made) {
    const uint64_t cluster = WICK_TRY(inventory_.list(made.capability.object, {})).cluster();
    Planter planter(
        inventory_, pieces_,
        {made.serial, cluster == backup_.manifest.cluster(), options_.salvages, !options_.only, !options_.to},
        watcher_);
    WICK_TRY(options_.only ? restore_path(planter, made.capability) : restore_cluster(planter));
    const NameChange removal{mark.names.back(), Removal::only_directory, {.tidies = true}};
    WICK_TRY(names_.change(root_, {&removal, 1}));
    if (const auto listing = read_listing(pieces_, top_); listing && !options_.only)
      WICK_TRY(names_.set_attributes({root_}, {.modified = listing->modified()}));
    return planter.passed_over();
  }

  Result<void> restore_cluster(Planter& planter) {
    const Planter::Bed root{kRootDirectory, "/", root_};
    WICK_TRY(planter.note_restored(kRootDirectory, kRootDirectory));
    WICK_TRY(planter.walk(&Planter::survey, root, top_));
    WICK_TRY(planter.walk(&Planter::plant, root, top_));
    const std::vector<NewUser> users =
        WICK_TRY(add_users(client_, backup_.manifest, [&](uint64_t old) { return planter.restored(old); }));
    planter.use_accounts(WICK_TRY(match_accounts(client_, backup_.manifest)));
    WICK_TRY(planter.enrol_members(backup_.manifest));
    WICK_TRY(planter.set_properties(root_, "/", WICK_TRY(planter.walk(&Planter::finish, root, top_))));
    WICK_TRY(restore_pool_settings(client_, backup_.manifest,
                                   std::bind_front(&Planter::pass_over_setting, &planter), watcher_));
    return hand_out_logins(inventory_, users, options_, watcher_);
  }

  Result<void> restore_path(Planter& planter, const Capability& mark) {
    const Target unfinished{mark, {kUnfinished}};
    const Target finished{mark, {kFinished}};
    if (WICK_TRY(has_lost_moved_names(finished))) {
      WICK_TRY(require_free_destination());
      WICK_TRY(remove_built(finished));
    }
    if (!WICK_TRY(look_for(names_, finished))) {
      // The last run may have done all but remove its mark.
      if (const Result<void> free = require_free_destination(); !free)
        return free.error().code == Code::exists && WICK_TRY(has_been_moved(finished)) ? Result<void>()
                                                                                       : free;
      const Way way = WICK_TRY(way_to_destination());
      const Planter::Bed bed{.path = path_, .directory = mark, .holds_top = true, .guard = way.guard};
      if (way.guard != Name::UNGUARDED) WICK_TRY(guard(mark.object, "", way.guard));
      Name top = top_;
      top.set_name(kUnfinished);
      // A directory that is filled stays what it is.
      if (WICK_TRY(look_for(names_, destination_))) top.clear_show();
      if (way.ends_at_show) top.set_guard(Name::PINNED);
      WICK_TRY(planter.survey(bed, {&top, 1}));
      WICK_TRY(planter.plant(bed, {&top, 1}));
      if (const auto there = WICK_TRY(look_for(names_, destination_)))
        WICK_TRY(planter.note_restored(top.object(), there->capability.object));
      planter.use_accounts(WICK_TRY(match_accounts(client_, backup_.manifest)));
      WICK_TRY(planter.finish(bed, {&top, 1}));
      if (!WICK_TRY(look_for(names_, unfinished))) return {};
      WICK_TRY(names_.rename(unfinished, finished));
    }
    return move_into_place(finished);
  }

  // As far as the destination exists.
  struct Way {
    Name::Guard guard = Name::UNGUARDED;  // Anywhere in a show, it is at least pinned.
    std::vector<std::pair<uint64_t, std::string>> below_show = {};
    bool ends_at_show = false;
  };

  Result<Way> way_to_destination() {
    Way way;
    Capability directory = destination_.start;
    for (const std::string& name : destination_.names) {
      const std::optional<Entry> entry = WICK_TRY(look_for(names_, {directory, {name}}));
      way.ends_at_show = entry && entry->is_show;
      if (!entry) break;
      if (way.guard != Name::UNGUARDED) way.below_show.emplace_back(directory.object, name);
      if (entry->is_show) way = {Name::PINNED, {}, true};
      if (entry->is_reserved) way.guard = Name::RESERVED;
      directory = entry->capability;
    }
    return way;
  }

  Result<void> guard(uint64_t directory, const std::string& name, Name::Guard guard) {
    proto::Binding binding;
    binding.set_directory(directory);
    binding.set_name(name);
    binding.set_rights(kAllRights);
    binding.set_guard(static_cast<proto::Guard>(guard));
    return inventory_.bind(binding);
  }

  // What was reserved can only be moved below folders that are pinned.
  Result<void> guard_way(bool fills) {
    if (top_.guard() == Name::UNGUARDED && top_.show().empty()) return {};
    const Way way = WICK_TRY(way_to_destination());
    for (const auto& place : way.below_show) {
      const bool is_filled = fills && &place == &way.below_show.back();
      WICK_TRY(
          guard(place.first, place.second, is_filled ? std::max(top_.guard(), Name::PINNED) : Name::PINNED));
    }
    return {};
  }

  Result<bool> has_been_moved(const Target& finished) {
    return WICK_TRY(names_.list_page(finished.start, {})).empty() &&
           !WICK_TRY(names_.history(finished, HistoryScope::all)).empty();
  }

  // An earlier run may have moved some into place, which somebody has since cleared away.
  Result<bool> has_lost_moved_names(const Target& finished) {
    if (top_.kind() != Name::DIRECTORY || top_.sealed() || !WICK_TRY(look_for(names_, finished)))
      return false;
    const Result<stored::Listing> listing = read_listing(pieces_, top_);
    bool is_lost = false;
    const auto look = [&](Batch batch) {
      return parallel_for(pieces_.loop(), batch.size(), kMovesAtOnce, [&](size_t index) -> Result<void> {
        const std::string& name = batch[index].name();
        if (!is_lost && !WICK_TRY(look_for(names_, finished.child(name))) &&
            !WICK_TRY(look_for(names_, destination_.child(name))))
          is_lost = true;
        return {};
      });
    };
    if (listing) WICK_TRY(each_batch(pieces_, *listing, look, [](const Error&) { return Result<void>(); }));
    return is_lost;
  }

  Result<void> move_into_place(const Target& finished) {
    const std::optional<Entry> there = WICK_TRY(look_for(names_, destination_));
    if (!there || !can_fill(*there)) {
      Target parent = destination_;
      if (!parent.names.empty()) parent.names.pop_back();
      WICK_TRY(names_.mkdir_with_parents(parent));
      WICK_TRY(guard_way(false));
      WICK_TRY(names_.rename(finished, destination_, {.if_version = 0}));
      return {};
    }
    WICK_TRY(guard_way(true));
    const Capability built =
        WICK_TRY(inventory_.capability(WICK_TRY(names_.lookup(finished)).capability.object));
    for (std::vector<Entry> page; !(page = WICK_TRY(names_.list_page(built, {}))).empty();) {
      WICK_TRY(parallel_for(pieces_.loop(), page.size(), kMovesAtOnce, [&](size_t index) -> Result<void> {
        const std::string& name = page[index].name;
        WICK_TRY(names_.rename({built, {name}}, {there->capability, {name}}, {.if_version = 0}));
        return {};
      }));
    }
    if (const auto listing = read_listing(pieces_, top_)) {
      // It keeps the settings that it has now.
      WICK_TRY(names_.set_attributes({there->capability}, {.modified = listing->modified()}));
    }
    return remove_built(finished);
  }

  Result<void> remove_built(const Target& finished) {
    const Capability built =
        WICK_TRY(inventory_.capability(WICK_TRY(names_.lookup(finished)).capability.object));
    // Its schedule may have given it snapshots, which would keep it from being removed.
    Snapshots snapshots(client_);
    WICK_TRY(snapshots.schedule({built}, std::nullopt));
    for (const Snapshot& each : WICK_TRY(snapshots.list({built})).snapshots)
      WICK_TRY(snapshots.remove({built}, each.name));
    return names_.remove_tree(finished);
  }

  const Inventory& inventory_;
  Pieces& pieces_;
  const Backup& backup_;
  const RestoreOptions& options_;
  const Watcher& watcher_;
  const Client& client_ = inventory_.client();
  Names names_{client_};
  Capability root_ = client_.login.root;
  Name top_ = backup_.manifest.top();
  std::string path_ = "/";
  Target destination_;
};

}  // namespace

Result<Summary> restore(const Client& founder, const Path& folder, const RestoreOptions& options,
                        const Watcher& watcher) {
  Loop& loop = founder.session.loop();
  const Inventory inventory = WICK_TRY(Inventory::of(founder));
  WICK_TRY(inventory.list(kRootDirectory, {}));
  const Vault vault = WICK_TRY(offloaded(loop, [&] { return Vault::open(folder, Vault::Use::read); }));
  const Backup backup = WICK_TRY(offloaded(loop, [&]() -> Result<Backup> {
    const std::vector<std::string> names = WICK_TRY(vault.backup_names());
    if (names.empty()) return fail(Code::not_found, folder.string() + " holds no finished backup");
    return vault.read_backup(options.from.value_or(names.back()));
  }));
  if (const uint64_t lost = backup.manifest.lost_files())
    watcher.remark(
        fmt::format("the backup {} lacks {} files, which its cluster could not read", backup.name, lost));
  Pieces pieces(loop, vault, watcher);
  WICK_TRY(pieces.load(Pieces::Reading::tables));
  WICK_TRY(Restore(inventory, pieces, backup, options, watcher).run());
  return backup.summary();
}

}  // namespace wick::backup
