#include "servers/directory/moved_files.h"

#include <map>

#include "client/names/fences.h"
#include "client/names/name_calls.h"
#include "client/names/putting_back.h"
#include "protocol/outage.h"
#include "protocol/run.wick.h"
#include "servers/directory/keys.h"
#include "servers/directory/reading.h"

namespace wick::directory {
namespace {

using stored::MovedFile;

constexpr size_t kFilesAtOnce = 16;
constexpr size_t kPageSize = 256;
// It outlasts the wait for a claim of the processor that has been lost.
constexpr Duration kPatience = 4s;
// A forgotten attempt may run on for a while, and move more files.
constexpr Duration kSearchInterval = 10s;

std::string history_key(const MovedFile& moved) {
  return key::history(moved.directory(), moved.name(), moved.version());
}

void set_kept(Transaction& transaction, const MovedFile& moved, bool kept) {
  auto past = get_record<stored::PastEntry>(transaction, history_key(moved));
  if (!past) return;
  past->set_kept(kept);
  transaction.put(history_key(moved), past->SerializeAsString());
}

uint64_t settling_object(GroupId group) { return object_number(group, ObjectKind::directory, 0); }

Result<FileToPutBack> describe(View& view, const ClusterKeys& keys, const MovedFile& moved) {
  const auto past = get_record<stored::PastEntry>(view, history_key(moved));
  if (!past) return fail(Code::not_found);
  proto::NameEntry wire;
  export_entry(keys, {}, kAllRights, GrantId{past->entry().grant()}, moved.name(), past->entry(), wire);
  const uint64_t generation =
      find_directory(view, moved.directory()).value_or(stored::Directory()).generation();
  FileToPutBack file{
      .directory = keys.make(moved.directory(), generation),
      .entry = WICK_TRY(name_calls::entry_from(std::move(wire))),
      .way_back = {.root = Capability::from_wire(moved.way_back().root()).value_or(Capability())}};
  for (const auto& folder : moved.way_back().folders())
    file.way_back.folders.push_back({folder.name(), folder.mode()});
  // The mover has chosen that way, so it gives no more rights than a rename would.
  if (file.entry.kind == EntryKind::file)
    file.elsewhere =
        capability_of(keys, past->entry(), static_cast<Rights>(moved.rights()), GrantId{moved.grant()});
  if ((moved.rights() & kRead) == 0) file.way_back = {};
  return file;
}

Result<void> put_back(NameGroup& names, uint64_t id, const MovedFile& moved) {
  // The attempt's last commit may have been decided before its fence.
  if (moved.held()) return held_up();
  const auto put = [&]() -> Result<void> {
    const FileToPutBack file =
        WICK_TRY(names.group().query([&](View& view) { return describe(view, names.keys(), moved); }));
    return wick::put_back({names.context().session, {}, kPatience}, file, {{names.id(), id}});
  };
  const Result<void> outcome = put();
  if (outcome) return {};
  const Code code = outcome.error().code;
  if (is_outage(outcome.error()) || code == Code::busy || code == Code::not_here) return held_up();
  if (code == Code::no_space) return outcome;
  // The name has been taken, or there is no way back to it. The file stays in its history.
  stored::DirectoryCommand command;
  stored::Step& step = *command.mutable_perform()->add_steps();
  step.set_object(settling_object(names.id()));
  step.mutable_settle()->add_ids(id);
  // The refused try may have been a transaction that still holds the record, and so would every later one.
  WICK_TRY(names.persist([&] { return names.commit(command); }));
  return {};
}

// A hard link that returns to its own name is one again. Anywhere else it becomes a file of its own.
Result<bool> plan_return_of_link(NameGroup& names, const proto::NameEdit& edit, Plan& plan) {
  const auto step = std::ranges::find(plan.steps, edit.name(), &stored::Step::name);
  if (edit.links() < 2 || edit.settles_size() != 1 || step == plan.steps.end() || !step->has_put())
    return false;
  stored::Entry old;
  WICK_TRY(names.group().read([&](View& view) -> Result<void> {
    const auto moved = get_record<MovedFile>(view, key::moved_file(edit.settles(0).id()));
    if (moved && moved->directory() == step->object() && moved->name() == step->name())
      old = get_record<stored::PastEntry>(view, history_key(*moved)).value_or(stored::PastEntry()).entry();
    return {};
  }));
  stored::Step::Put& put = *step->mutable_put();
  if (edit.settles(0).group() != names.id() || old.links() < 2 || old.kind() != put.entry().kind() ||
      old.object() != put.entry().object()) {
    put.mutable_entry()->set_serial(names.loop().random_below(INT64_MAX) + 1);
    return false;
  }
  put.set_links(old.links());
  if (old.has_link()) *put.mutable_link() = old.link();
  return true;
}

using Moves = std::vector<std::pair<uint64_t, MovedFile>>;

// One page. It moves `from` on, and empties it at the end.
Result<Moves> next_moves(NameGroup& names, std::string& from, bool fenced) {
  return names.group().query([&](View& view) -> Result<Moves> {
    Moves page;
    view.scan(std::exchange(from, {}), prefix_end(key::kMovedFiles),
              [&](std::string_view key, std::string_view value) {
                if (page.size() == kPageSize) from = key;
                if (from.empty())
                  page.emplace_back(get_big_endian<uint64_t>(&key[1]), parse_record<MovedFile>(value));
                return from.empty();
              });
    std::erase_if(page, [&](const auto& each) { return is_fenced(view, each.second.fence()) != fenced; });
    return page;
  });
}

Result<void> fence_unknown_movers(NameGroup& names) {
  const ServerContext& context = names.context();
  const Capability& pass = names.keys().server_pass();
  for (std::string from(key::kMovedFiles); !from.empty(); names.loop().yield()) {
    proto::AttemptFences movers;
    const Moves page = WICK_TRY(next_moves(names, from, /*fenced=*/false));
    for (const auto& [id, moved] : page) *movers.add_fences() = moved.fence();
    if (page.empty()) continue;
    const Via via = context.to_group(kRunGroup, names.loop().now() + kPatience);
    const auto unknown = WICK_TRY(proto::RunStub(context.kernel()).find_unknown(pass, movers, via));
    std::vector<Fence> fences;
    for (const proto::Fence& each : unknown.fences())
      fences.push_back({each.processor(), each.slot(), each.epoch() + 1});
    if (!fences.empty())
      WICK_TRY(raise_fences(context.session, pass, fences, names.loop().now() + kPatience));
  }
  return {};
}

}  // namespace

Result<void> plan_settling(NameGroup& names, const proto::ChangeRequest& request, Plan& plan) {
  std::map<uint32_t, stored::Step::Settle> by_group;
  for (const proto::NameEdit& edit : request.edits()) {
    if (edit.has_claim() || edit.unfinished()) continue;  // The name stays as it is.
    for (const proto::MoveId& move : edit.settles()) {
      by_group[move.group()].add_ids(move.id());
      if (edit.puts_back()) by_group[move.group()].set_only_once(true);
    }
    if (edit.puts_back() && WICK_TRY(plan_return_of_link(names, edit, plan)))
      by_group[names.id()].set_keeps_links(true);
  }
  for (auto& [group, settle] : by_group) {
    if (group < kFirstNameGroup || group >= kMostGroups) return fail(Code::invalid, "that is no name group");
    const uint64_t object = settling_object(static_cast<GroupId>(group));
    // A transaction would wait for ever to tell its outcome to a group that does not exist.
    if (group != names.id()) WICK_TRY(names.inspect(object));
    *plan.add(object).mutable_settle() = std::move(settle);
  }
  return {};
}

Result<void> record_move(Transaction& transaction, const stored::Step& step, const stored::Entry& entry) {
  MovedFile moved = step.remove().moved();
  const std::string key = key::moved_file(moved.way_back().id());
  if (transaction.get(key)) return fail(Code::invalid, "that id is another move's");
  moved.set_directory(step.object());
  moved.set_name(step.name());
  moved.set_version(entry.version());
  transaction.put(key, moved.SerializeAsString());
  set_kept(transaction, moved, true);
  return {};
}

Result<void> hold_moves(Transaction& transaction, const stored::Step::Settle& settle) {
  for (const uint64_t id : settle.ids()) {
    auto moved = get_record<MovedFile>(transaction, key::moved_file(id));
    if (!moved && settle.only_once()) return fail(Code::exists, "the file has been put back already");
    if (!moved) continue;
    if (moved->held()) return held_up();
    moved->set_held(true);
    transaction.put(key::moved_file(id), moved->SerializeAsString());
  }
  return {};
}

stored::Links links_ended_by(View& view, const stored::Step::Settle& settle) {
  stored::Links ended;
  for (const uint64_t id : settle.ids()) {
    const auto moved = get_record<MovedFile>(view, key::moved_file(id));
    const auto past = moved ? get_record<stored::PastEntry>(view, history_key(*moved)) : std::nullopt;
    if (past && past->entry().has_link() && !settle.keeps_links()) *ended.add_links() = past->entry().link();
  }
  return ended;
}

void finish_moves(NameGroup& names, Transaction& transaction, const stored::Step::Settle& settle,
                  bool commit) {
  if (commit)
    std::ranges::copy(links_ended_by(transaction, settle).links(), std::back_inserter(names.link_changes()));
  for (const uint64_t id : settle.ids()) {
    auto moved = get_record<MovedFile>(transaction, key::moved_file(id));
    if (!moved) continue;
    if (commit) {
      set_kept(transaction, *moved, false);
      transaction.erase(key::moved_file(id));
    } else {
      moved->clear_held();
      transaction.put(key::moved_file(id), moved->SerializeAsString());
    }
  }
}

Result<void> put_moved_files_back(NameGroup& names, const proto::Fences* only) {
  const auto is_anothers = [&](const auto& move) {
    const proto::Fence& mover = move.second.fence();
    return only != nullptr && std::ranges::none_of(only->fences(), [&](const proto::Fence& fence) {
             return fence.processor() == mover.processor() && fence.slot() == mover.slot();
           });
  };
  Result<void> outcome;
  for (std::string from(key::kMovedFiles); !from.empty(); names.loop().yield()) {
    Moves due = WICK_TRY(next_moves(names, from, /*fenced=*/true));
    std::erase_if(due, is_anothers);
    WICK_TRY(parallel_for(names.loop(), due.size(), kFilesAtOnce, [&](size_t index) -> Result<void> {
      Result<void> put = put_back(names, due[index].first, due[index].second);
      if (put || put.error().code != Code::no_space) return put;
      outcome = std::move(put);
      return {};
    }));
  }
  return outcome;
}

void fence_forgotten_movers(NameGroup& names) {
  for (; names.context().replicas.era_of_last_loss(kRunGroup) != 0; names.loop().sleep_for(kSearchInterval))
    std::ignore = fence_unknown_movers(names);
}

}  // namespace wick::directory
