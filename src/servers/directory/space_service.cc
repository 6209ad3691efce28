#include "servers/directory/space_service.h"

#include "protocol/gates.h"
#include "servers/common/fences.h"
#include "servers/common/pass_check.h"
#include "servers/directory/keys.h"
#include "servers/directory/reading.h"
#include "servers/directory/removals.h"
#include "servers/directory/totals/totals_commands.h"

namespace wick::directory {
namespace {

constexpr int kKeysInAPage = 512;
constexpr size_t kLongestPathShown = 200;
constexpr Duration kShortestRetention = 1s;

}  // namespace

Result<void> SpaceService::verify(Call& call) {
  call.generation = WICK_TRY(names_.read([&](View& view) {
                      return open_even_if_removed(view, names_, call.capability);
                    })).generation();
  return {};
}

Result<proto::KeptPage> SpaceService::list_kept(Call& call, const proto::KeptRequest& request) {
  const std::string prefix =
      request.entries() ? key::entry(call.object(), {}) : key::history_of(call.object(), request.name());
  auto listed = WICK_TRY(names_.read([&](View& view) -> Result<proto::KeptPage> {
    const stored::Directory directory = WICK_TRY(open_even_if_removed(view, names_, call.capability));
    proto::KeptPage page;
    if (request.if_removed() && !directory.removed() && !directory.sealed()) return page;
    // The latest changes may still be with the holder of a claim.
    view.observe({call.object(), request.name()});
    int keys = 0;
    const auto add = [&](std::string_view key, std::string_view value) {
      stored::PastEntry past;
      if (request.entries()) {
        *past.mutable_entry() = parse_record<stored::Entry>(value);
      } else {
        past = parse_record<stored::PastEntry>(value);
      }
      const stored::Entry& entry = past.entry();
      const bool is_file = entry.object() != 0 && kind_of(entry) == EntryKind::file;
      if (!past.forgotten() && (is_file || (entry.home() && !past.narrowed()))) {
        proto::KeptPage::Kept& kept = *page.add_kept();
        kept.set_name(std::string(request.entries() ? key.substr(prefix.size()) : key::name_in_history(key)));
        if (is_file) {
          kept.set_file(entry.object());
          kept.set_size(entry.size());
        } else {
          kept.set_directory(capability_of(names_.keys(), entry, kRead, call.capability.grant).wire());
        }
      }
      if (++keys == kKeysInAPage) page.set_after(std::string(key.substr(prefix.size())));
      return keys < kKeysInAPage;
    };
    view.scan(request.after().empty() ? prefix : prefix + request.after() + '\0', prefix_end(prefix), add);
    return page;
  }));
  const auto directory_of = [](const proto::KeptPage::Kept& kept) {
    return Capability::from_wire(kept.directory()).value_or(Capability()).object;
  };
  std::set<uint64_t> removed;
  for (const proto::KeptPage::Kept& kept : listed.kept()) {
    if (!request.entries() && !kept.directory().empty()) removed.insert(directory_of(kept));
  }
  const std::set<uint64_t> left = WICK_TRY(those_that_have_left(names_, call.object(), std::move(removed)));
  auto& kept = *listed.mutable_kept();
  const auto has_left = [&](const proto::KeptPage::Kept& each) { return left.contains(directory_of(each)); };
  kept.erase(std::remove_if(kept.begin(), kept.end(), has_left), kept.end());
  return listed;
}

Result<proto::TreeSpace> SpaceService::measure(Call& call, const proto::Nothing& /*request*/) {
  return names_.group().query([&](View& view) -> Result<proto::TreeSpace> {
    proto::TreeSpace space;
    if (is_frozen(call.object())) return space;
    const proto::TreeTally tally = read_tally(view, call.object());
    if (has_counted(view, names_.context().replicas.era())) *space.mutable_totals() = whole_of(tally);
    space.set_is_removed(tally.is_removed());
    const auto limits =
        get_record<proto::TreeLimits>(view, key::limits(call.object())).value_or(proto::TreeLimits());
    if (limits.has_quota()) *space.mutable_quota() = limits.quota();
    space.set_is_over(limits.is_over());
    space.set_own_retention(limits.retention());
    return space;
  });
}

Result<proto::Nothing> SpaceService::set_limits(Call& call, const proto::LimitsChange& change) {
  if (!is_open(Gate::totals, names_.group().version()))
    return fail(Code::unavailable, "this needs release 0.6.0 on every server: finish the upgrade");
  if (is_frozen(call.object())) return fail(Code::denied, "a snapshot never changes");
  if (change.retention() != 0 && Duration(change.retention()) < kShortestRetention)
    return fail(Code::invalid, "a retention is at least 1 s");
  stored::DirectoryCommand command;
  proto::TotalsCommand::Limiting& limiting = *command.mutable_totals()->mutable_limit();
  limiting.set_directory(call.object());
  limiting.set_generation(call.generation);
  limiting.set_grant(std::to_underlying(call.capability.grant));
  if (!change.admin_pass().empty()) {
    const Capability pass = WICK_TRY(Capability::from_wire(change.admin_pass()));
    WICK_TRY(check_pass(names_.context(), pass, ObjectKind::admin_pass, kWrite));
    limiting.set_by_administrator(true);
  }
  proto::LimitsChange& logged = *limiting.mutable_change();
  *limiting.mutable_fences() = fences_of(change.origin());
  logged.set_path(change.path().substr(0, kLongestPathShown));
  if (change.has_bytes()) logged.set_bytes(change.bytes());
  if (change.has_files()) logged.set_files(change.files());
  if (change.has_retention()) logged.set_retention(change.retention());
  WICK_TRY(names_.commit(std::move(command)));
  // The duty does this too, but the caller's next change should find the new quota in force.
  std::ignore = names_.limits().tell();
  return proto::Nothing();
}

}  // namespace wick::directory
