#include "servers/directory/link_sets.h"

#include "servers/directory/keys.h"
#include "servers/directory/reading.h"

namespace wick::directory {
namespace {

constexpr size_t kDeparturesAtOnce = 1024;
constexpr Duration kReportPeriod = 1s;

stored::LinkSet load_set(View& view, uint64_t set) {
  return get_record<stored::LinkSet>(view, key::link_set(set)).value_or(stored::LinkSet());
}

void store_set(Transaction& transaction, uint64_t set, const stored::LinkSet& record) {
  if (record.names() == 0 && record.holds() == 0) return transaction.erase(key::link_set(set));
  transaction.put(key::link_set(set), record.SerializeAsString());
}

void erase_member(Transaction& transaction, const stored::Link& link) {
  // Whoever erased it first may still be waiting for the caches.
  if (!transaction.get(key::link_member(link))) return transaction.observe(topic_of_link_set(link.set()));
  transaction.erase(key::link_member(link));
  stored::LinkSet record = load_set(transaction, link.set());
  record.set_names(record.names() - 1);
  store_set(transaction, link.set(), record);
  transaction.invalidate(topic_of_link_set(link.set()));
}

// The first departures for each group, so that a silent one holds up no other's.
std::vector<stored::Links> next_departures(View& view) {
  std::vector<stored::Links> pages;
  for (std::string from(key::kDepartures);;) {
    stored::Links page;
    view.scan(from, prefix_end(key::kDepartures), [&](std::string_view, std::string_view value) {
      auto link = parse_record<stored::Link>(value);
      if (!page.links().empty() && group_of_link_set(link.set()) != group_of_link_set(page.links(0).set()))
        return false;
      *page.add_links() = std::move(link);
      return std::cmp_less(page.links_size(), kDeparturesAtOnce);
    });
    if (page.links().empty()) return pages;
    from = prefix_end(key::departure(page.links(0)).substr(0, key::kDepartures.size() + 1));
    pages.push_back(std::move(page));
  }
}

// Tells each group that answers of a page of its departures. True if there may be more.
bool report_departures(NameGroup& names) {
  const auto pages = names.group().query(
      [](View& view) -> Result<std::vector<stored::Links>> { return next_departures(view); });
  if (!pages) return false;
  bool has_more = false;
  std::ignore = parallel_for(names.loop(), pages->size(), kMostGroups, [&](size_t index) -> Result<void> {
    const stored::Links& page = (*pages)[index];
    const GroupId group = group_of_link_set(page.links(0).set());
    if (names.seems_silent(group) || !names.ask(group, &proto::DirectoryPeersStub::erase_links, page))
      return {};
    stored::DirectoryCommand command;
    *command.mutable_erase_links() = page;
    WICK_TRY(names.commit(std::move(command)));
    has_more |= page.links_size() == kDeparturesAtOnce;
    return {};
  });
  return has_more;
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

void plan_joining(stored::Step::Put& put, const stored::Link& link, stored::Step& joining) {
  put.set_links(kSeveralNames);
  *put.mutable_link() = link;
  joining.set_object(link_sets_object(group_of_link_set(link.set())));
  *joining.mutable_join()->add_links() = link;
}

void hold_joining(Transaction& transaction, stored::Step& step) {
  const uint64_t set = step.join().links(0).set();
  stored::LinkSet record = load_set(transaction, set);
  record.set_holds(record.holds() + 1);
  for (stored::Link& link : *step.mutable_join()->mutable_links()) {
    if (transaction.get(key::link_member(link))) {
      link.clear_member();
    } else {
      transaction.put(key::link_member(link), {});
      record.set_names(record.names() + 1);
    }
  }
  store_set(transaction, set, record);
  transaction.invalidate(topic_of_link_set(set));
}

void finish_joining(Transaction& transaction, const stored::Step& step, bool commit) {
  for (const stored::Link& link : step.join().links()) {
    if (!commit) erase_member(transaction, link);
  }
  const uint64_t set = step.join().links(0).set();
  stored::LinkSet record = load_set(transaction, set);
  record.set_holds(record.holds() - 1);
  store_set(transaction, set, record);
}

void end_link(NameGroup& names, Transaction& transaction, const stored::Entry& entry) {
  if (!entry.has_link()) return;
  if (group_of_link_set(entry.link().set()) == names.id()) return erase_member(transaction, entry.link());
  transaction.put(key::departure(entry.link()), entry.link().SerializeAsString());
  ++names.departures();
}

void erase_links(NameGroup& names, Transaction& transaction, const stored::Links& links) {
  for (const stored::Link& link : links.links()) {
    if (group_of_link_set(link.set()) == names.id()) {
      erase_member(transaction, link);
    } else {
      transaction.erase(key::departure(link));
    }
  }
}

Result<uint32_t> count_links(View& view, uint64_t set) {
  view.observe(topic_of_link_set(set));
  const stored::LinkSet record = load_set(view, set);
  if (record.holds() > 0) return held_up();
  return record.names();
}

Result<std::string> commit_and_report(NameGroup& names, stored::DirectoryCommand command,
                                      const CommitOptions& options) {
  const uint64_t departures = names.departures();
  Result<std::string> reply = names.commit(std::move(command), options);
  if (names.departures() != departures) report_departures(names);
  return reply;
}

void keep_reporting_departures(NameGroup& names) {
  for (;;) {
    if (!report_departures(names)) names.loop().sleep_for(kReportPeriod);
  }
}

}  // namespace wick::directory
