#include "servers/storage/chunk_index.h"

#include "platform/encoding.h"

namespace wick::files {
namespace {

constexpr size_t kPageRows = 1024;

std::string seal_key(const BlobId& blob) { return "b" + std::string(view_of(blob)); }
std::string chunks_key(const BlobId& blob) { return "c" + std::string(view_of(blob)); }
std::string chunk_key(const BlobId& blob, const Hash& hash) { return chunks_key(blob).append(view_of(hash)); }
std::string unchecked_key(const BlobId& blob) { return "d" + std::string(view_of(blob)); }
std::string upload_key(const BlobId& blob) { return "u" + std::string(view_of(blob)); }
std::string volume_key(VolumeId volume) { return "v" + big_endian(volume); }

template <typename Array>
Array take_array(std::string_view& in) {
  Array array;
  WICK_CHECK(copy_exactly(in.substr(0, array.size()), array));
  in.remove_prefix(array.size());
  return array;
}

BlobId blob_in(std::string_view key) {
  key.remove_prefix(1);
  return take_array<BlobId>(key);
}

std::string text_of(const Location& location) {
  return big_endian(location.volume) + big_endian(location.offset) + big_endian(location.size);
}

Location take_location(std::string_view& in) {
  return {take_big_endian<uint64_t>(in).value(), take_big_endian<uint64_t>(in).value(),
          take_big_endian<uint32_t>(in).value()};
}

Seal parse_seal(const BlobId& blob, std::string_view value) {
  Seal seal{.blob = {blob}, .root = take_location(value)};
  seal.blob.root = take_array<Hash>(value);
  seal.blob.size = take_big_endian<uint64_t>(value).value();
  seal.stamp = take_big_endian<uint64_t>(value).value();
  // A writer sends a root from its memory, so it never reads back a file that has nothing else.
  seal.released = !value.empty() || seal.blob.size <= kChunkSize;
  return seal;
}

StoreChange line_of(const Seal& seal) {
  return {seal_key(seal.blob.id), text_of(seal.root).append(view_of(seal.blob.root)) +
                                      big_endian(seal.blob.size) + big_endian(seal.stamp) +
                                      (seal.released ? "\1" : "")};
}

Indexed parse_line(std::string_view key, std::string_view value) {
  const BlobId blob = blob_in(key);
  if (key.starts_with('b')) {
    const Seal seal = parse_seal(blob, value);
    return {blob, seal.blob.root, seal.root, true};
  }
  key.remove_prefix(1 + blob.size());
  return {blob, take_array<Hash>(key), take_location(value), false};
}

}  // namespace

ChunkIndex::ChunkIndex(Loop& loop, Disk& disk, std::unique_ptr<Store> store)
    : store_(std::move(store)), threads_(loop) {
  threads_.spawn([&] {
    await_bad_sector(loop, disk, *store_, always);
    damaged_ = true;
    store_->abandon();
  });
}

Result<void> ChunkIndex::add(VolumeId volume, uint64_t end, std::span<const Record> records,
                             bool rebuilding) {
  std::vector<StoreChange> batch;
  const BlobId* marked = nullptr;
  for (const Record& record : records) {
    if (record.is_root()) {
      const BlobSummary blob{record.blob, record.file_size, record.chunk.hash};
      batch.push_back(line_of({blob, record.stamp, record.location, record.released}));
      has_unflushed_release_ |= record.released && record.file_size > kChunkSize;
    } else {
      batch.push_back({chunk_key(record.blob, record.chunk.hash), text_of(record.location)});
    }
    const bool is_whole_file = record.is_root() && record.file_size <= kChunkSize;
    if (!is_whole_file && (marked == nullptr || *marked != record.blob)) {
      batch.push_back({unchecked_key(record.blob), rebuilding ? "\1" : ""});
      marked = &record.blob;
    }
  }
  batch.push_back({volume_key(volume), big_endian(end)});
  return watch(store_->write(batch));
}

Result<std::optional<Seal>> ChunkIndex::seal_of(const BlobId& blob) {
  const auto value = WICK_TRY(watch(store_->get(seal_key(blob))));
  if (!value) return std::nullopt;
  return parse_seal(blob, *value);
}

Result<std::optional<Location>> ChunkIndex::location_of(const BlobId& blob, const Hash& hash) {
  const auto value = WICK_TRY(watch(store_->get(chunk_key(blob, hash))));
  if (!value) return std::nullopt;
  std::string_view bytes = *value;
  return take_location(bytes);
}

Result<std::map<VolumeId, uint64_t>> ChunkIndex::indexed_ends() {
  std::map<VolumeId, uint64_t> ends;
  WICK_TRY(watch(store_->scan("v", "w", [&](std::string_view key, std::string_view value) {
    key.remove_prefix(1);
    ends[take_big_endian<VolumeId>(key).value()] = take_big_endian<uint64_t>(value).value();
    return true;
  })));
  return ends;
}

Result<bool> ChunkIndex::is_unchecked(const BlobId& blob) {
  return WICK_TRY(watch(store_->get(unchecked_key(blob)))).has_value();
}

Result<bool> ChunkIndex::is_from_rebuild(const BlobId& blob) {
  return !WICK_TRY(watch(store_->get(unchecked_key(blob)))).value_or("").empty();
}

Result<bool> ChunkIndex::is_empty() {
  bool empty = true;
  WICK_TRY(watch(store_->scan("b", "d", [&](std::string_view, std::string_view) { return empty = false; })));
  return empty;
}

Result<std::vector<Seal>> ChunkIndex::seals(std::string_view from, size_t limit) {
  std::vector<Seal> seals;
  WICK_TRY(
      watch(store_->scan("b" + std::string(from), "c", [&](std::string_view key, std::string_view value) {
        seals.push_back(parse_seal(blob_in(key), value));
        return seals.size() < limit;
      })));
  return seals;
}

Result<std::vector<BlobId>> ChunkIndex::unchecked(std::string_view after, size_t limit) {
  std::vector<BlobId> blobs;
  WICK_TRY(
      watch(store_->scan("d" + std::string(after) + '\0', "e", [&](std::string_view key, std::string_view) {
        blobs.push_back(blob_in(key));
        return blobs.size() < limit;
      })));
  return blobs;
}

Result<std::vector<Indexed>> ChunkIndex::first_chunks(const BlobId& blob, size_t limit) {
  std::vector<Indexed> lines;
  WICK_TRY(watch(store_->scan(chunks_key(blob), prefix_end(chunks_key(blob)),
                              [&](std::string_view key, std::string_view value) {
                                lines.push_back(parse_line(key, value));
                                return lines.size() < limit;
                              })));
  return lines;
}

Result<void> ChunkIndex::visit_range(Loop& loop, std::string from, const std::string& end,
                                     const std::function<void(const Indexed&)>& visit) {
  while (true) {
    size_t rows = 0;
    std::string next;
    WICK_TRY(watch(store_->scan(from, end, [&](std::string_view key, std::string_view value) {
      if (rows++ == kPageRows) {
        next = key;
        return false;
      }
      visit(parse_line(key, value));
      return true;
    })));
    if (next.empty()) return {};
    from = std::move(next);
    loop.sleep_for(1ms);
  }
}

Result<void> ChunkIndex::visit_all(Loop& loop, const std::function<void(const Indexed&)>& visit) {
  return visit_range(loop, "b", "d", visit);
}

Result<void> ChunkIndex::visit_chunks(Loop& loop, const BlobId& blob,
                                      const std::function<void(const Indexed&)>& visit) {
  return visit_range(loop, chunks_key(blob), prefix_end(chunks_key(blob)), visit);
}

Result<void> ChunkIndex::share(std::span<const Indexed> entries) {
  std::vector<StoreChange> batch;
  const BlobId* marked = nullptr;
  for (const Indexed& entry : entries) {
    WICK_CHECK(!entry.is_root);
    batch.push_back({chunk_key(entry.blob, entry.hash), text_of(entry.location)});
    if (marked == nullptr || *marked != entry.blob) batch.push_back({unchecked_key(entry.blob), ""});
    marked = &entry.blob;
  }
  return batch.empty() ? Result<void>() : watch(store_->write(batch));
}

Result<void> ChunkIndex::restore(const Seal& seal) {
  return watch(store_->write(std::array{line_of(seal), StoreChange{unchecked_key(seal.blob.id), ""}}));
}

Result<void> ChunkIndex::set_released(Seal seal) {
  seal.released = has_unflushed_release_ = true;
  return watch(store_->write(std::array{line_of(seal)}));
}

Result<bool> ChunkIndex::is_large_upload(const BlobId& blob) {
  return WICK_TRY(watch(store_->get(upload_key(blob)))).has_value();
}

Result<void> ChunkIndex::set_large_upload(const BlobId& blob, bool is) {
  if (WICK_TRY(is_large_upload(blob)) == is) return {};
  has_unflushed_release_ = true;
  return watch(store_->write({{{upload_key(blob), is ? std::optional<std::string>("") : std::nullopt}}}));
}

Result<void> ChunkIndex::set_checked(const BlobId& blob) {
  return watch(store_->write({{{unchecked_key(blob), std::nullopt}}}));
}

Result<void> ChunkIndex::erase(std::span<const Indexed> entries) {
  std::vector<StoreChange> batch;
  for (const Indexed& entry : entries) {
    batch.push_back({entry.is_root ? seal_key(entry.blob) : chunk_key(entry.blob, entry.hash), std::nullopt});
  }
  return batch.empty() ? Result<void>() : watch(store_->write(batch));
}

Result<void> ChunkIndex::forget_volume(VolumeId volume) {
  return watch(store_->write({{{volume_key(volume), std::nullopt}}}));
}

}  // namespace wick::files
