#include "servers/directory/fresh_outputs.h"

#include "client/files/content.h"
#include "servers/directory/name_group.h"
#include "wick/entry.h"

namespace wick::directory {
namespace {

constexpr Duration kFreshFor = 2s;
constexpr int kMostTogether = 32;
constexpr size_t kMostCost = 1 << 20;
constexpr size_t kCostOfAnOutput = 1024;

}  // namespace

void FreshOutputs::note(uint64_t directory, const proto::ChangeRequest& changes, const Bytes& bulk,
                        uint64_t claimant) {
  if (changes.edits_size() > kMostTogether) return;
  Set set = {directory, claimant, loop_.now()};
  size_t offset = 0;
  for (const proto::NameEdit& edit : changes.edits()) {
    const Bytes bytes = bulk.slice(offset, edit.save().bulk_size());
    offset += bytes.size();
    if (!edit.has_save() || edit.save().then_unlink()) continue;
    set.outputs.push_back({edit.name(), std::string(bytes.view()), files::sha256(bytes.view())});
    set.cost += kCostOfAnOutput + bytes.size();
  }
  if (set.outputs.empty()) return;
  cost_ += set.cost;
  while (!sets_.empty() && (cost_ > kMostCost || sets_.front().saved + kFreshFor < set.saved)) drop_oldest();
  const Set& kept = sets_.emplace_back(std::move(set));
  for (const Output& output : kept.outputs) by_name_[{directory, output.name}] = &kept;
}

void FreshOutputs::note(const proto::BatchRequest& batch, const Bytes& bulk) {
  size_t offset = 0;
  for (const proto::BatchRequest::Part& part : batch.parts()) {
    const Bytes share = bulk.slice(offset, part.bulk_size());
    offset += share.size();
    if (const auto directory = Capability::from_wire(part.directory()))
      note(directory->object, part.changes(), share, batch.origin().claimant());
  }
}

void FreshOutputs::drop_oldest() {
  const Set& oldest = sets_.front();
  for (const Output& output : oldest.outputs) {
    const auto found = by_name_.find({oldest.directory, output.name});
    if (found != by_name_.end() && found->second == &oldest) by_name_.erase(found);
  }
  cost_ -= oldest.cost;
  sets_.pop_front();
}

const FreshOutputs::Set* FreshOutputs::find(uint64_t directory, const std::string& name) const {
  if (sets_.empty() || sets_.back().saved + kFreshFor < loop_.now()) return nullptr;
  const auto found = by_name_.find({directory, name});
  return found == by_name_.end() || found->second->saved + kFreshFor < loop_.now() ? nullptr : found->second;
}

std::string_view fresh_bytes(NameGroup& names, View& view, uint64_t directory,
                             const proto::NameEntry& entry) {
  const FreshOutputs::Set* set = names.fresh_outputs().find(directory, entry.name());
  if (set == nullptr || entry.kind() != static_cast<uint32_t>(EntryKind::file)) return {};
  const FreshOutputs::Output& output =
      *std::ranges::find(set->outputs, entry.name(), &FreshOutputs::Output::name);
  const Result<files::Content> content = files::Content::parse(entry.content());
  const Result<Capability> file = Capability::from_wire(entry.capability());
  if (!content || content->root != output.hash || entry.size() != output.bytes.size()) return {};
  if (!file || !file->allows(kRead) || group_of(file->object) != names.id()) return {};
  view.observe({file->object});
  const Result<uint64_t> generation = names.catalogue().generation(view, file->object);
  if (!generation || !names.verify(*file, *generation)) return {};
  view.forbid_reuse();
  return output.bytes;
}

}  // namespace wick::directory
