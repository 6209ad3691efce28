#include "servers/directory/search_service.h"

#include "servers/directory/keys.h"
#include "servers/directory/snapshots/as_of.h"

namespace wick::directory {
namespace {

constexpr size_t kPageSize = 512;
static_assert(key::kParts < key::kEntries && key::kEntries < key::kHistory);

stored::Entry entry_in(std::string_view key, std::string_view value) {
  if (key.starts_with(key::kClaims)) return parse_record<stored::Claim>(value).pending().put().entry();
  if (key.starts_with(key::kParts)) return parse_record<stored::PreparedPart>(value).step().put().entry();
  if (key.starts_with(key::kEntries)) return parse_record<stored::Entry>(value);
  if (key.starts_with(key::kHistory) || key.starts_with(key::kKeptEntries))
    return parse_record<stored::PastEntry>(value).entry();
  return {};
}

void add_found(proto::SearchPage& page, uint64_t file, uint64_t reference) {
  proto::FoundReference& found = *page.add_found();
  found.set_file(file);
  found.set_number(reference);
}

}  // namespace

void SearchService::keep_searches() {
  const Finally forget([&] { names_.searches() = {}; });
  names_.loop().sleep_until(kNever);
}

Result<proto::SearchCursor> SearchService::begin(Call& /*call*/, const proto::WantedFiles& request) {
  if (request.group() >= kMostGroups) return fail(Code::invalid, "there is no such group");
  proto::SearchCursor cursor;
  cursor.set_group(request.group());
  cursor.set_search(names_.loop().random_below(UINT64_MAX));
  cursor.set_from(std::string(key::kClaims));
  // It begins within a read, so that no command is half applied.
  WICK_TRY(names_.group().read([&](View& /*view*/) -> Result<void> {
    names_.searches().by_group[request.group()] = {
        cursor.search(), {request.files().begin(), request.files().end()}, request.through()};
    return {};
  }));
  return cursor;
}

Result<proto::SearchPage> SearchService::advance(Call& /*call*/, const proto::SearchCursor& cursor) {
  return names_.group().query([&](View& view) -> Result<proto::SearchPage> {
    proto::SearchPage page;
    *page.mutable_next() = cursor;
    page.mutable_next()->clear_from();
    std::vector<stored::Entry> entries;
    const bool in_claims = cursor.from().starts_with(key::kClaims);
    const bool in_copies = cursor.from().starts_with(key::kKeptEntries);
    view.scan(cursor.from(),
              prefix_end(in_claims   ? key::kClaims
                         : in_copies ? key::kKeptEntries
                                     : key::kHistory),
              [&](std::string_view key, std::string_view value) {
                if (entries.size() < kPageSize) {
                  entries.push_back(entry_in(key, value));
                } else {
                  page.mutable_next()->set_from(std::string(key));
                }
                return page.next().from().empty();
              });
    if (in_claims && page.next().from().empty()) page.mutable_next()->set_from(std::string(key::kParts));
    if (!in_copies && page.next().from().empty() && has_had_cuts(view))
      page.mutable_next()->set_from(std::string(key::kKeptEntries));
    // The search is looked up only now, since the scan may have blocked.
    const auto found = names_.searches().by_group.find(cursor.group());
    if (found == names_.searches().by_group.end() || found->second.id != cursor.search())
      return fail(Code::not_found, "the search has been given up");
    for (const stored::Entry& entry : entries) {
      if (group_of(entry.object()) == cursor.group() && found->second.wants(entry.object()))
        add_found(page, entry.object(), entry.reference());
    }
    if (!page.next().from().empty()) return page;
    for (const auto& [file, reference] : found->second.renamed) {
      add_found(page, file, reference);
      // Two entries with that reference may have been renamed.
      if (found->second.through != 0) add_found(page, file, reference);
    }
    return page;
  });
}

}  // namespace wick::directory
