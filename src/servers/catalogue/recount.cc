#include "servers/catalogue/recount.h"

#include <map>

#include "protocol/gates.h"
#include "replica/skipped_numbers.h"
#include "servers/catalogue/catalogue_keys.h"
#include "servers/catalogue/file_table.h"
#include "servers/catalogue/salvage.h"
#include "servers/common/growth.h"
#include "servers/common/name_search.wick.h"

namespace wick::files {
namespace {

constexpr Duration kCallTime = 5s;
constexpr Duration kPagePause = 5ms;  // The pause gives callers priority.
constexpr size_t kReferencesPerTurn = 256;

using Found = std::vector<References::value_type>;

Result<Found> find_entries(ServerContext& context, const proto::WantedFiles& wanted) {
  Found found;
  ++context.loop().counter("files_searches_total");
  const proto::NameSearchStub stub(context.kernel());
  const auto to = [&](GroupId group) { return context.to_group(group, context.loop().now() + kCallTime); };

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
      for (const proto::FoundReference& each : page.found()) found.emplace_back(each.file(), each.number());
      cursor = page.next();
    }
    return {};
  }));
  return found;
}

// The group's own skips are known at once, and those of others when it next reclaims anything.
uint64_t last_doubted(View& view) { return std::max(read_doubt(view).through(), skipped_numbers(view)); }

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

void record_recount(Transaction& transaction, uint64_t skipped) {
  proto::Doubt doubt = read_doubt(transaction);
  if (doubt.skipped() != skipped) return;
  doubt.set_recounted(true);
  transaction.put(kDoubtKey, doubt.SerializeAsString());
}

bool is_doubted(View& view, uint64_t file) { return sequence_of(file) <= last_doubted(view); }

bool needs_search(View& view, uint64_t file) {
  if (!is_doubted(view, file)) return false;
  const auto record = read_record(view, file);
  return !read_doubt(view).recounted() || !has_mended_names(view) || (record && record->miscounted());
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
  proto::WantedFiles wanted;
  wanted.set_group(group_of(files.front()));
  wanted.mutable_files()->Add(files.begin(), files.end());
  const Found found = WICK_TRY(find_entries(context, wanted));
  return References(found.begin(), found.end());
}

Result<void> recount_all(ServerContext& context, Group& group) {
  proto::WantedFiles wanted;
  wanted.set_group(group.id());
  const proto::Doubt doubt = WICK_TRY(group.query([&](View& view) -> Result<proto::Doubt> {
    // Mending may still bring records back.
    if (has_mended_names(view)) wanted.set_through(last_doubted(view));
    return read_doubt(view);
  }));
  if (doubt.skipped() == 0 || doubt.recounted() || wanted.through() == 0 ||
      !is_open(Gate::recounts, group.version()))
    return {};
  Found found = WICK_TRY(find_entries(context, wanted));
  context.loop().offload([&] { std::ranges::sort(found); });

  // The counts are read only now. An entry that the search has missed has ended, and dropped its reference.
  for (size_t next = 0; next < found.size(); context.loop().yield()) {
    proto::CatalogueCommand marking;
    WICK_TRY(group.read([&](View& view) -> Result<void> {
      for (const size_t end = std::min(next + kReferencesPerTurn, found.size()); next < end; ++next) {
        const auto [file, number] = found[next];
        const auto record = read_record(view, file);
        const bool is_shared = next > 0 && found[next - 1] == found[next];
        if (record && (is_shared || !has_reference(view, file, *record, {group.id(), number})))
          marking.mutable_reclaim()->add_miscounted(file);
      }
      return {};
    }));
    if (marking.has_reclaim()) WICK_TRY(commit_to_catalogue(group, marking));
  }
  proto::CatalogueCommand ending;
  ending.mutable_reclaim()->set_recounted(doubt.skipped());
  WICK_TRY(commit_to_catalogue(group, ending));
  ++context.loop().counter("files_recounts_total");
  return {};
}

}  // namespace wick::files
