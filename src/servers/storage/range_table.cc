#include "servers/storage/range_table.h"

namespace wick::files {

std::optional<kernel::RangeBytes> RangeTable::read_at_once(Loop& loop, const kernel::RangeQuery& query) {
  const std::optional<PartSubject> part = PartSubject::parse(query.subject);
  if (!part) return std::nullopt;
  const Instant now = loop.now();
  std::unique_lock lock(mutex_);
  const SavedFile* file = permitted(part->keys, now);
  const auto cut = file != nullptr ? part->cut(TreeShape(file->size), query.span) : std::nullopt;
  if (!cut) return std::nullopt;
  const auto found = descend_locked(*file, part->chunk);
  const KnownChunk* known =
      found && found->first.level == 0 ? chunks_.find({file->blob, found->second}) : nullptr;
  if (known == nullptr || cut->of_proof.end > known->proof.size() || cut->of_chunk.end > known->place.size)
    return std::nullopt;
  Bytes proof =
      cut->of_proof.size() == 0 ? Bytes() : known->proof.slice(cut->of_proof.begin, cut->of_proof.size());
  const std::shared_ptr<const FilePages> pages = known->place.pages.lock();
  const uint64_t offset = known->place.offset + cut->of_chunk.begin;
  ++use_.reads;
  lock.unlock();

  std::optional<Bytes> bytes = pages ? pages->read(offset, cut->of_chunk.size()) : std::nullopt;
  if (!bytes) return std::nullopt;
  loop.counter("file_bytes_served_total") += static_cast<int64_t>(bytes->size());
  return kernel::RangeBytes{std::move(proof), *std::move(bytes)};
}

bool RangeTable::holds(uint64_t object, Moment warranted, Instant now) {
  const OfGroup& group = groups_[group_of(object)];
  use_.groups |= uint64_t{1} << group_of(object);
  return warranted > std::max(group.doubted, objects_doubted_[object % kObjectCells]) &&
         now < group.lease_end;
}

const RangeTable::SavedFile* RangeTable::permitted(const RangeKeys& keys, Instant now) {
  const Caller* caller = callers_.find(keys.caller);
  const FileEntry* entry = files_.find(keys.file);
  if (caller == nullptr || entry == nullptr) return nullptr;
  if (std::min(caller->warranted, entry->warranted) <= all_doubted_) return nullptr;
  if (caller->needs_verdict && !holds(caller->pass.object, caller->warranted, now)) return nullptr;
  return holds(entry->file.capability.object, entry->warranted, now) ? &entry->file : nullptr;
}

void RangeTable::add(const RangeKeys& keys, const Capability& pass, const SavedFile& file) {
  WICK_CHECK(group_of(pass.object) < kMostGroups && group_of(file.capability.object) < kMostGroups);
  const std::scoped_lock lock(mutex_);
  callers_[keys.caller].pass = pass;
  files_[keys.file].file = file;
}

std::optional<std::pair<Capability, RangeTable::SavedFile>> RangeTable::find(const RangeKeys& keys) {
  const std::scoped_lock lock(mutex_);
  const Caller* caller = callers_.find(keys.caller);
  const FileEntry* entry = files_.find(keys.file);
  if (caller == nullptr || entry == nullptr) return std::nullopt;
  return std::pair(caller->pass, entry->file);
}

void RangeTable::warrant_caller(const RangeKey& key, bool needs_verdict) {
  const std::scoped_lock lock(mutex_);
  if (Caller* caller = callers_.find(key)) *caller = {caller->pass, needs_verdict, last_doubt_ + 1};
}

void RangeTable::warrant_file(const RangeKey& key) {
  const std::scoped_lock lock(mutex_);
  if (FileEntry* entry = files_.find(key)) entry->warranted = last_doubt_ + 1;
}

void RangeTable::doubt_all() {
  const std::scoped_lock lock(mutex_);
  all_doubted_ = ++last_doubt_;
}

void RangeTable::doubt_object(uint64_t object) {
  const std::scoped_lock lock(mutex_);
  objects_doubted_[object % kObjectCells] = ++last_doubt_;
}

void RangeTable::doubt_group(GroupId group) {
  const std::scoped_lock lock(mutex_);
  groups_[group] = {.doubted = ++last_doubt_};
}

void RangeTable::set_lease_end(GroupId group, Instant end) {
  const std::scoped_lock lock(mutex_);
  groups_[group].lease_end = end;
}

RangeTable::Use RangeTable::take_use() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(use_, {});
}

void RangeTable::add_node(const BlobId& blob, const Hash& hash, Bytes node) {
  const std::scoped_lock lock(mutex_);
  nodes_[{blob, hash}] = std::move(node);
}

Result<std::pair<Position, Hash>> RangeTable::descend(const SavedFile& file, uint64_t chunk) {
  const std::scoped_lock lock(mutex_);
  return descend_locked(file, chunk);
}

Result<std::pair<Position, Hash>> RangeTable::descend_locked(const SavedFile& file, uint64_t chunk) {
  std::pair reached(TreeShape(file.size).root(), file.root);
  while (reached.first.level > 0) {
    const Bytes* node = nodes_.find({file.blob, reached.second});
    if (node == nullptr) break;
    Position below{0, chunk};
    while (below.level + 1 < reached.first.level) below = below.parent();
    reached = {below, WICK_TRY(child_hash(*node, below.slot()))};
  }
  return reached;
}

RangeTable::KnownChunk RangeTable::chunk(const BlobId& blob, const Hash& hash) {
  const std::scoped_lock lock(mutex_);
  const KnownChunk* known = chunks_.find({blob, hash});
  return known != nullptr ? *known : KnownChunk();
}

void RangeTable::set_chunk(const BlobId& blob, const Hash& hash, KnownChunk chunk) {
  const std::scoped_lock lock(mutex_);
  chunks_[{blob, hash}] = std::move(chunk);
}

}  // namespace wick::files
