#include "servers/directory/handovers.h"

#include "protocol/gates.h"
#include "servers/directory/keys.h"
#include "servers/directory/name_group.h"
#include "servers/directory/reading.h"

namespace wick::directory {
namespace {

std::optional<stored::Entry> handed_over_by(View& view, const stored::Step& step) {
  if (!step.remove().moves()) return std::nullopt;
  auto entry = get_record<stored::Entry>(view, key::entry(step.object(), step.name()));
  return entry && is_only_an_entry(*entry) ? entry : std::nullopt;
}

// A move is answered before its source has heard of the decision, so its copy may be still to come.
Result<void> require_finished(View& view, const proto::Handovers& handovers) {
  std::vector<stored::Step> moves;
  view.scan(key::kParts, prefix_end(key::kParts), [&](std::string_view /*key*/, std::string_view value) {
    const auto part = parse_record<stored::PreparedPart>(value);
    if (part.step().remove().moves()) moves.push_back(part.step());
    return true;
  });
  for (const stored::Step& step : moves) {
    const auto entry = handed_over_by(view, step);
    if (entry && std::ranges::count(handovers.ids(), handover_of(*entry)) != 0) return held_up();
  }
  return {};
}

}  // namespace

bool is_only_an_entry(const stored::Entry& entry) {
  return kind_of(entry) != EntryKind::file && !entry.home() && entry.serial() != 0;
}

// Hard links share their serial, and may share their version.
uint64_t handover_of(const stored::Entry& entry) {
  return entry.handover() != 0 ? entry.handover() : entry.serial() ^ entry.version() ^ entry.link().member();
}

void note_handover(Transaction& transaction, const stored::Step& step) {
  if (!is_open(Gate::handovers, transaction.version())) return;
  if (auto copy = handed_over_by(transaction, step)) {
    copy->set_handover(handover_of(*copy));
    transaction.put(key::handover(copy->handover()), copy->SerializeAsString());
  }
}

void inherit_handovers(Transaction& transaction, const stored::Step& step) {
  const stored::Entry& entry = step.put().entry();
  if (entry.handover() == 0) return;
  const std::string key = key::history(step.object(), step.name(), entry.version());
  auto past = get_record<stored::PastEntry>(transaction, key);
  if (!past || past->entry().handover() != entry.handover()) return;
  past->mutable_entry()->clear_handover();
  transaction.put(key, past->SerializeAsString());
}

Result<void> end_handovers(NameGroup& names, const proto::Handovers& handovers) {
  if (handovers.ids().empty()) return {};
  return names.for_each_group([&](GroupId group) -> Result<void> {
    WICK_TRY(names.ask(group, &proto::DirectoryPeersStub::erase_handovers, handovers));
    return {};
  });
}

Result<void> erase_handovers(NameGroup& names, const proto::Handovers& handovers) {
  stored::DirectoryCommand command;
  WICK_TRY(names.group().read([&](View& view) -> Result<void> {
    for (const uint64_t id : handovers.ids()) {
      if (view.get(key::handover(id))) command.mutable_expire()->add_keys(key::handover(id));
    }
    return require_finished(view, handovers);
  }));
  if (command.has_expire()) WICK_TRY(names.commit(command));
  return {};
}

}  // namespace wick::directory
