// Making link sets agree with the entries again. Names go on changing meanwhile, so none of these changes
// does harm where the two agree already.
#include "servers/directory/keys.h"
#include "servers/directory/link_sets.h"
#include "servers/directory/mending_service.h"
#include "servers/directory/mentions.h"
#include "servers/directory/reading.h"

namespace wick::directory {
namespace {

stored::Link link_of(const proto::CountedName& name) {
  stored::Link link;
  link.set_set(name.set());
  link.set_member(name.member());
  link.set_directory(name.directory());
  link.set_name(name.name());
  return link;
}

stored::Step recounting_of(const proto::CountedName& name, const stored::Entry& entry) {
  stored::Step step = renewal_of(name.directory(), name.name(), entry);
  step.mutable_put()->set_recounts(true);
  return step;
}

// Release 0.1.0 kept counts without sets, and could give two files one serial. Those are left for
// renumbering.
bool is_uncounted_name_of(const stored::Entry& entry, const stored::Entry& other) {
  return entry.serial() != 0 && entry.serial() == other.serial() && entry.object() == other.object() &&
         (entry.object() != 0 || entry.content() == other.content()) && !entry.has_link() &&
         entry.links() <= 1 &&
         (other.has_link() || (other.links() <= 1 && entry.reference() == other.reference()));
}

template <typename Operation>
Result<bool> ask_about(NameGroup& names, GroupId group, Operation check, const stored::Link& link) {
  const proto::MendingStub stub(names.context().kernel());
  const Via via = names.context().to_group(group, names.loop().now() + kPeerTimeout);
  return WICK_TRY(busy_if_silent((stub.*check)(names.keys().server_pass(), name_of(link), via))).agrees();
}

// It is empty if the set has no such member.
Result<stored::Link> read_member(NameGroup& names, const stored::Link& link) {
  return names.read([&](View& view) -> Result<stored::Link> {
    WICK_TRY(read_link_set(view, link.set()));
    return get_record<stored::Link>(view, key::link_member(link)).value_or(stored::Link());
  });
}

Result<bool> lacks_entry(NameGroup& names, const stored::Link& member) {
  if (member.member() == 0 ||
      WICK_TRY(ask_about(names, group_of(member.directory()), &proto::MendingStub::check_place, member)))
    return false;
  // Only a member that has an entry can move.
  return WICK_TRY(read_member(names, member)).placed_at() == member.placed_at();
}

}  // namespace

Result<bool> agrees_with_its_set(NameGroup& names, const stored::Link& placed) {
  return ask_about(names, group_of_link_set(placed.set()), &proto::MendingStub::check_set, placed);
}

Result<proto::Agreement> MendingService::check_place(Call& /*call*/, const proto::CountedName& name) {
  return names_.read([&](View& view) -> Result<proto::Agreement> {
    const auto directory = find_directory(view, name.directory()).value_or(stored::Directory());
    const auto entry = WICK_TRY(get_entry(view, name.directory(), directory, name.name()));
    proto::Agreement found;
    found.set_agrees(entry && entry->link().member() == name.member());
    if (found.agrees()) return found;
    const std::string prefix = key::history_of(name.directory(), name.name());
    view.scan(prefix, prefix_end(prefix), [&](std::string_view, std::string_view value) {
      const auto past = parse_record<stored::PastEntry>(value);
      found.set_agrees(past.kept() && past.entry().link().member() == name.member());
      return !found.agrees();
    });
    return found;
  });
}

Result<proto::Agreement> MendingService::check_set(Call& /*call*/, const proto::CountedName& name) {
  proto::Agreement found;
  const stored::Link own = WICK_TRY(read_member(names_, link_of(name)));
  if (own.directory() != name.directory() || own.name() != name.name()) return found;
  const stored::Link next = WICK_TRY(names_.read([&](View& view) -> Result<stored::Link> {
    const stored::Links first = WICK_TRY(first_members(view, own.set(), 1));
    stored::Link after = first.links().empty() ? stored::Link() : first.links(0);
    view.scan(key::link_member(own) + '\0', prefix_end(key::link_set(own.set())),
              [&](std::string_view, std::string_view value) {
                after = parse_record<stored::Link>(value);
                return false;
              });
    return after;
  }));
  found.set_agrees(!WICK_TRY(lacks_entry(names_, next)));
  return found;
}

Result<proto::Nothing> MendingService::count_again(Call& call, const proto::CountedName& name) {
  if (group_of(name.directory()) != names_.id()) return fail(Code::invalid, "the name is another group's");
  return names_.persist([&]() -> Result<proto::Nothing> {
    const proto::Inspection found = WICK_TRY(names_.inspect(name.directory(), name.name()));
    const stored::Entry& entry = found.entry();
    if (!entry.has_link() || entry.link().member() != name.member()) return proto::Nothing();
    Plan plan;
    stored::Step joining;
    // The machine ends the old member, wherever the set has it.
    plan.steps.push_back(recounting_of(name, entry));
    plan_joining(plan.steps.back(), new_link(names_, entry.link()), joining);
    plan.steps.push_back(std::move(joining));
    return carry_out(std::move(plan), call);
  });
}

Result<proto::Nothing> MendingService::uncount(Call& call, const proto::CountedName& name) {
  return names_.persist([&]() -> Result<proto::Nothing> {
    const stored::Link member = WICK_TRY(read_member(names_, link_of(name)));
    if (!WICK_TRY(lacks_entry(names_, member))) return proto::Nothing();
    Plan plan;
    stored::Link& ended = *plan.ended_links.add_links();
    ended.set_set(member.set());
    ended.set_member(member.member());
    return carry_out(std::move(plan), call);
  });
}

Result<proto::Nothing> MendingService::count_together(Call& call, const proto::TwoNames& request) {
  const proto::CountedName& first = request.first();
  const proto::CountedName& second = request.second();
  if (first.directory() == second.directory() && first.name() == second.name())
    return fail(Code::invalid, "those are the same name");
  return names_.persist([&]() -> Result<proto::Nothing> {
    const proto::Inspection found = WICK_TRY(names_.inspect(first.directory(), first.name()));
    const stored::Entry& other = found.entry();
    const stored::Entry entry = WICK_TRY(names_.inspect(second.directory(), second.name())).entry();
    if (!is_uncounted_name_of(entry, other)) return proto::Nothing();
    const stored::Link link = other.has_link() ? other.link() : new_link(names_, {});
    Plan plan;
    stored::Step joining;
    plan.steps.push_back(recounting_of(first, other));
    plan_joining(plan.steps.back(), link, joining);
    plan.steps.push_back(recounting_of(second, entry));
    plan_joining(plan.steps.back(), new_link(names_, link), joining);
    plan.steps.push_back(std::move(joining));
    return carry_out(std::move(plan), call);
  });
}

}  // namespace wick::directory
