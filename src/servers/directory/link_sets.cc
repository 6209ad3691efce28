#include "servers/directory/link_sets.h"

#include <map>
#include <ranges>

#include "servers/directory/keys.h"
#include "servers/directory/reading.h"

namespace wick::directory {
namespace {

constexpr std::string_view kChangesNeeded = "other groups must hold these links: ";

stored::LinkSet load_set(View& view, uint64_t set) {
  return get_record<stored::LinkSet>(view, key::link_set(set)).value_or(stored::LinkSet());
}

void add_to_set(Transaction& transaction, uint64_t set, int names, int holds) {
  stored::LinkSet record = load_set(transaction, set);
  record.set_names(record.names() + names);
  record.set_holds(record.holds() + holds);
  // Nobody can cache the count again until the last hold has gone.
  if (holds > 0) transaction.invalidate(topic_of_link_set(set));
  if (record.names() == 0 && record.holds() == 0) return transaction.erase(key::link_set(set));
  transaction.put(key::link_set(set), record.SerializeAsString());
}

std::optional<stored::Link> load_member(View& view, const stored::Link& link) {
  return get_record<stored::Link>(view, key::link_member(link));
}

void store_member(Transaction& transaction, const stored::Link& member) {
  transaction.put(key::link_member(member), member.SerializeAsString());
}

void place_member(Transaction& transaction, stored::Link member) {
  member.set_placed_at(transaction.index());
  store_member(transaction, member);
}

void set_doubted(Transaction& transaction, const stored::Link& member) {
  stored::LinkSet record = load_set(transaction, member.set());
  record.set_doubted(record.doubted() + (member.doubted() ? 1 : -1));
  transaction.put(key::link_set(member.set()), record.SerializeAsString());
  const std::string key = key::doubted_links(member.set()) + big_endian(member.member());
  if (!member.doubted()) return transaction.erase(key);
  transaction.put(key, member.SerializeAsString());
}

}  // namespace

Topic topic_of_link_set(uint64_t set) { return {link_sets_object(group_of_link_set(set)), big_endian(set)}; }

stored::Link new_link(NameGroup& names, const stored::Link& like) {
  stored::Link link;
  link.set_set(like.set() != 0 ? like.set()
                               : link_set_number(names.id(), names.loop().random_below(UINT64_MAX)));
  link.set_member(names.loop().random_below(UINT64_MAX) + 1);
  return link;
}

stored::Link placed_by(const stored::Step& step, stored::Link link) {
  link.set_directory(step.object());
  link.set_name(step.name());
  return link;
}

stored::Step renewal_of(uint64_t directory, const std::string& name, const stored::Entry& entry) {
  stored::Step step;
  step.set_object(directory);
  step.set_name(name);
  step.set_planned(entry.version());
  step.mutable_put()->set_set_attributes(true);
  return step;
}

void plan_joining(stored::Step& put, const stored::Link& link, stored::Step& joining) {
  put.mutable_put()->set_links(kSeveralNames);
  *put.mutable_put()->mutable_link() = link;
  joining.set_object(link_sets_object(group_of_link_set(link.set())));
  *joining.mutable_join()->add_links() = placed_by(put, link);
}

Result<void> hold_joining(Transaction& transaction, stored::Step& step) {
  const uint64_t set = step.join().links(0).set();
  if (step.join().founds() && transaction.get(key::link_set(set))) return held_up();
  int added = 0;
  for (stored::Link& link : *step.mutable_join()->mutable_links()) {
    if (load_member(transaction, link)) {
      link.clear_member();
    } else {
      place_member(transaction, link);
      ++added;
    }
  }
  add_to_set(transaction, set, added, 1);
  return {};
}

void finish_joining(Transaction& transaction, const stored::Step& step, bool commit) {
  int undone = 0;
  for (const stored::Link& link : step.join().links()) {
    if (commit || !load_member(transaction, link)) continue;
    transaction.erase(key::link_member(link));
    ++undone;
  }
  add_to_set(transaction, step.join().links(0).set(), -undone, -1);
}

// A member has one hold at a time, since two transactions could be finished in either order.
Result<void> hold_relinking(Transaction& transaction, const stored::Links& changes) {
  for (const stored::Link& change : changes.links()) {
    if (auto member = load_member(transaction, change)) {
      if (member->held()) return held_up();
      member->set_held(true);
      store_member(transaction, *member);
    }
    add_to_set(transaction, change.set(), 0, 1);
  }
  return {};
}

void finish_relinking(Transaction& transaction, const stored::Links& changes, bool commit) {
  for (const stored::Link& change : changes.links()) {
    auto member = load_member(transaction, change);
    const bool goes = member && commit && change.directory() == 0;
    if (member && commit && member->doubted() != change.doubted()) set_doubted(transaction, change);
    if (goes) {
      transaction.erase(key::link_member(change));
    } else if (member && commit) {
      place_member(transaction, change);
    } else if (member) {
      member->clear_held();
      store_member(transaction, *member);
    }
    add_to_set(transaction, change.set(), goes ? -1 : 0, -1);
  }
}

Result<void> apply_link_changes(NameGroup& names, Transaction& transaction, const stored::Links& held) {
  if (names.link_changes().empty() && held.links().empty()) return {};
  std::map<std::string, stored::Link> last_changes;
  for (const stored::Link& link : names.link_changes()) last_changes[key::link_member(link)] = link;
  stored::Links here;
  stored::Links elsewhere;
  for (stored::Link& link : last_changes | std::views::values) {
    stored::Links& list = group_of_link_set(link.set()) == names.id() ? here : elsewhere;
    *list.add_links() = std::move(link);
  }
  const std::string needed = elsewhere.SerializeAsString();
  if (needed != held.SerializeAsString()) return fail(Code::busy, std::string(kChangesNeeded) + needed);
  WICK_TRY(hold_relinking(transaction, here));
  finish_relinking(transaction, here, true);
  return {};
}

std::optional<stored::Links> link_changes_needed(const Error& refusal) {
  if (refusal.code != Code::busy || !refusal.message.starts_with(kChangesNeeded)) return std::nullopt;
  return parse_record<stored::Links>(std::string_view(refusal.message).substr(kChangesNeeded.size()));
}

Result<stored::LinkSet> read_link_set(View& view, uint64_t set) {
  view.observe(topic_of_link_set(set));
  stored::LinkSet record = load_set(view, set);
  if (record.holds() > 0) return held_up();
  return record;
}

Result<void> look_at_doubted_links(NameGroup& names, uint64_t set) {
  std::vector<stored::Link> doubted;
  const std::string prefix = key::doubted_links(set);
  WICK_TRY(names.scan_in_turns(
      prefix, prefix_end(prefix), [](View&) { return Result<void>(); },
      [&](std::string_view, std::string_view value) {
        doubted.push_back(parse_record<stored::Link>(value));
        return true;
      }));
  for (const stored::Link& member : doubted) WICK_TRY(names.inspect(member.directory(), member.name()));
  return {};
}

Result<stored::Links> first_members(View& view, uint64_t set, int most) {
  WICK_TRY(read_link_set(view, set));
  stored::Links members;
  const std::string prefix = key::link_set(set);
  view.scan(prefix + '\0', prefix_end(prefix), [&](std::string_view, std::string_view value) {
    *members.add_links() = parse_record<stored::Link>(value);
    return members.links_size() < most;
  });
  return members;
}

}  // namespace wick::directory
