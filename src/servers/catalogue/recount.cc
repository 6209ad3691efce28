#include "servers/catalogue/recount.h"

#include <map>

#include "replica/skipped_numbers.h"
#include "servers/catalogue/catalogue_keys.h"
#include "servers/catalogue/file_table.h"
#include "servers/common/growth.h"
#include "servers/common/name_search.wick.h"

namespace wick::files {
namespace {

constexpr Duration kCallTime = 5s;
constexpr Duration kPagePause = 5ms;  // The pause gives callers priority.

}  // namespace

proto::Doubt read_doubt(View& view) { return parse_record<proto::Doubt>(view.get(kDoubtKey).value_or("")); }

Result<void> raise_doubt(Group& group, uint64_t skipped) {
  const auto known = [](View& view) -> Result<uint64_t> { return read_doubt(view).skipped(); };
  if (WICK_TRY(group.query(known)) == skipped) return {};
  proto::CatalogueCommand command;
  command.set_doubt(skipped);
  WICK_TRY(commit_to_catalogue(group, command));
  return {};
}

void record_doubt(Transaction& transaction, uint64_t skipped) {
  proto::Doubt doubt;
  doubt.set_skipped(skipped);
  doubt.set_through(number_at(transaction, kSequenceKey) + skipped_numbers(transaction));
  transaction.put(kDoubtKey, doubt.SerializeAsString());
}

// The group's own skips are known at once, and those of others when it next reclaims anything.
bool is_doubted(View& view, uint64_t file) {
  return sequence_of(file) <= std::max(read_doubt(view).through(), skipped_numbers(view));
}

bool counts_a_name(const proto::FileRecord& record) { return !record.bare() && record.orphaned_at() == 0; }

std::vector<uint64_t> doubted_files(View& view, uint64_t& after, size_t limit) {
  std::vector<std::pair<uint64_t, bool>> records;
  view.scan(record_key(std::exchange(after, 0)) + '\0', "p",
            [&](std::string_view key, std::string_view value) {
              records.emplace_back(file_ending(key), counts_a_name(parse_record<proto::FileRecord>(value)));
              return records.size() < limit;
            });
  std::vector<uint64_t> files;
  for (const auto& [file, counted] : records) {
    if (!is_doubted(view, file)) return files;
    if (counted) files.push_back(file);
  }
  if (!records.empty()) after = records.back().first;
  return files;
}

References counted_references(View& view, std::span<const uint64_t> files) {
  References counted;
  for (const uint64_t file : files) {
    const auto record = read_record(view, file);
    if (!record || !counts_a_name(*record)) continue;
    if (record->first_reference()) counted.emplace(file, 0);
    if (record->other_references() == 0) continue;
    view.scan(references_key(file), references_key(file + 1), [&](std::string_view key, std::string_view) {
      counted.emplace(file, file_ending(key));
      return true;
    });
  }
  return counted;
}

Result<References> search_names(ServerContext& context, std::span<const uint64_t> files) {
  References found;
  ++context.loop().counter("files_searches_total");
  const proto::NameSearchStub stub(context.kernel());
  const auto to = [&](GroupId group) { return context.to_group(group, context.loop().now() + kCallTime); };
  proto::WantedFiles wanted;
  wanted.set_group(group_of(files.front()));
  wanted.mutable_files()->Add(files.begin(), files.end());

  // All groups must be noting renames before any is read.
  std::map<GroupId, proto::SearchCursor> cursors;
  WICK_TRY(for_each_name_group(context, [&](GroupId group) -> Result<void> {
    proto::SearchCursor cursor = WICK_TRY(stub.begin(context.keys.server_pass(), wanted, to(group)));
    cursors[group] = std::move(cursor);
    return {};
  }));
  WICK_TRY(for_each_name_group(context, [&](GroupId group) -> Result<void> {
    if (!cursors.contains(group)) return fail(Code::busy, "a group has been added meanwhile");
    for (proto::SearchCursor cursor = cursors[group]; !cursor.from().empty();
         context.loop().sleep_for(kPagePause)) {
      const proto::SearchPage page = WICK_TRY(stub.advance(context.keys.server_pass(), cursor, to(group)));
      for (const proto::FoundReference& each : page.found()) found.emplace(each.file(), each.number());
      cursor = page.next();
    }
    return {};
  }));
  return found;
}

}  // namespace wick::files
