#include "servers/directory/snapshots/cut_links.h"

#include <algorithm>

#include "protocol/frozen.h"
#include "servers/directory/ancestry.h"
#include "servers/directory/reading.h"
#include "servers/directory/snapshots/as_of.h"
#include "servers/directory/snapshots/cutter.h"

namespace wick::directory {
namespace {

constexpr size_t kMostAnswers = 1 << 16;
constexpr size_t kMostAskedAtOnce = 256;
// A link leads to the live tree for this long if a group is silent, so that its folder can still be read.
constexpr Duration kRestAfterSilence = 10s;

// 0 if it had none.
Result<uint64_t> parent_in_cut(NameGroup& names, uint64_t id, uint64_t directory) {
  proto::LineageRequest request;
  request.set_directory(directory);
  const auto read_here = [&](View& view) -> Result<proto::Lineage> { return read_lineage(view, directory); };
  const proto::Lineage lineage =
      WICK_TRY(group_of(directory) == names.id()
                   ? names.group().query(read_here)
                   : ask_about_cuts(names, group_of(directory), &proto::CuttingStub::read_lineage, request));
  const auto span = std::ranges::lower_bound(lineage.spans(), id, {}, &proto::Lineage::Span::through);
  const bool is_known = std::ranges::binary_search(lineage.cuts().ids(), id);
  return is_known && span != lineage.spans().end() && span->after() < id ? span->parent() : 0;
}

}  // namespace

Result<bool> has_twin(NameGroup& names, const stored::CutPoint& cut, uint64_t directory) {
  const uint64_t root = WICK_TRY(names.group().query([&](View& view) -> Result<uint64_t> {
    return cut_in_slot(view, slot_of_cut(cut.id())).value_or(stored::Cut()).root();
  }));
  for (size_t depth = 0; directory != 0 && depth < kMostAncestors; ++depth) {
    if (directory == root) return true;
    directory = directory == kRootDirectory ? 0 : WICK_TRY(parent_in_cut(names, cut.id(), directory));
  }
  return false;
}

stored::Entry link_to_twin(stored::Entry link, const stored::CutPoint& cut) {
  link.set_object(frozen_number(link.object(), slot_of_cut(cut.id())));
  link.set_generation(link.generation() + cut.salt());
  restrict_entry(link, kRead);
  return link;
}

bool prefers_twin(const stored::Directory& directory, const stored::Entry& entry) {
  return directory.has_as_of() && form_of(directory.as_of()) == FrozenForm::sealed &&
         is_link_to_directory(entry) && entry.sealed();
}

std::optional<stored::Entry> link_as_shown(NameGroup& names, const stored::CutPoint& cut,
                                           const stored::Entry& link) {
  TwinAnswers& twins = names.cuts().twins;
  const std::pair question{cut.salt(), link.object()};
  if (const auto known = twins.known.find(question);
      known != twins.known.end() && names.loop().now() < known->second.until)
    return known->second.has_twin ? link_to_twin(link, cut) : link;
  if (twins.asked.size() >= kMostAskedAtOnce || !twins.asked.insert(question).second) return std::nullopt;
  twins.asking.spawn([&names, &twins, cut, question] {
    const Result<bool> answer = has_twin(names, cut, question.second);
    if (twins.known.size() >= kMostAnswers) twins.known.clear();
    twins.known[question] = {answer.value_or(false),
                             answer ? kNever : names.loop().now() + kRestAfterSilence};
    twins.asked.erase(question);
  });
  return std::nullopt;
}

}  // namespace wick::directory
