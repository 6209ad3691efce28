#include "backup/pieces.h"

#include <fmt/format.h>

#include "platform/encoding.h"
#include "platform/linux/offloaded.h"

namespace wick::backup {
namespace {

constexpr size_t kPackSize = 32 << 20;
constexpr size_t kMostInAPack = 1 << 15;
// A run that is killed loses no more work than this.
constexpr Duration kLongestOpen = 10s;
constexpr size_t kWritesAtOnce = 3;
constexpr size_t kPacksReadAtOnce = 4;
constexpr size_t kRowSize = sizeof(Hash) + sizeof(uint32_t);
// A piece has this offset until the next `load`, since its pack's table comes first.
constexpr uint32_t kJustAdded = 0;

}  // namespace

Result<Hash> hash_from(std::string_view bytes) {
  if (Hash hash; copy_exactly(bytes, hash)) return hash;
  return fail(Code::corrupt, "the backup has a malformed hash");
}

Result<std::vector<Pieces::Row>> Pieces::rows_of(uint32_t pack) const {
  const Path path = vault_.pack_path(pack);
  const auto damaged =
      fail(Code::corrupt, path.string() + " is damaged at its start, so nothing in it can be found");
  const std::string start = WICK_TRY(read_range(path, 0, sizeof(uint32_t)));
  const size_t count = start.size() == sizeof(uint32_t) ? get_big_endian<uint32_t>(start.data()) : SIZE_MAX;
  if (count > kMostInAPack) return damaged;
  const size_t table_size = sizeof(uint32_t) + count * kRowSize;
  const std::string head = WICK_TRY(read_range(path, 0, table_size + sizeof(Hash)));
  const std::string_view table = std::string_view(head).substr(0, table_size);
  if (view_of(files::sha256(table)) != std::string_view(head).substr(table.size())) return damaged;
  std::vector<Row> rows;
  auto offset = static_cast<uint32_t>(head.size());
  for (size_t at = sizeof(uint32_t); at < table_size; at += kRowSize) {
    const auto size = get_big_endian<uint32_t>(&table[at + sizeof(Hash)]);
    rows.push_back({WICK_TRY(hash_from(table.substr(at, sizeof(Hash)))), {pack, offset, size}});
    offset += size;
  }
  return rows;
}

// Off the loop. After a bad sector, the pieces are read one by one.
Result<void> Pieces::drop_damaged(uint32_t pack, std::vector<Row>& rows) const {
  const Path path = vault_.pack_path(pack);
  Result<std::string> read = read_range(path, 0, UINT32_MAX);
  const Bytes whole(read ? *std::move(read) : std::string());
  std::vector<Bytes> pieces;
  pieces.reserve(rows.size());
  for (const auto& [hash, place] : rows) {
    pieces.push_back(whole.empty() ? Bytes(read_range(path, place.offset, place.size).value_or(""))
                                   : whole.slice(place.offset, place.size));
  }
  const std::vector<Hash> hashes = files::sha256_all(pieces);
  for (size_t index = 0; index < rows.size(); ++index)
    rows[index].place.is_sound = hashes[index] == rows[index].hash;
  const size_t lost = std::erase_if(rows, [](const Row& row) { return !row.place.is_sound; });
  if (lost == 0) return {};
  vault_.note_damage(pack);
  return fail(Code::corrupt, fmt::format("{} is damaged or cut short, and has lost {} of its {} pieces",
                                         path.string(), lost, pieces.size()));
}

Result<void> Pieces::load(Reading reading) {
  const std::vector<uint32_t> packs = WICK_TRY(offloaded(loop_, [&] { return vault_.pack_numbers(); }));
  if (!packs.empty()) last_pack_ = packs.back();
  return parallel_for(loop_, packs.size(), kPacksReadAtOnce, [&](size_t index) -> Result<void> {
    const uint32_t pack = packs[index];
    std::vector<Row> rows;
    const Result<void> sound = offloaded(loop_, [&]() -> Result<void> {
      rows = WICK_TRY(rows_of(pack));
      std::error_code ignored;
      const bool is_cut = !rows.empty() && std::filesystem::file_size(vault_.pack_path(pack), ignored) !=
                                               rows.back().place.offset + rows.back().place.size;
      return reading == Reading::everything || is_cut || vault_.has_damage(pack) ? drop_damaged(pack, rows)
                                                                                 : Result<void>();
    });
    if (!sound) watcher_.remark(sound.error().message);
    if (rows.empty()) unreadable_.insert(pack);
    for (const auto& [hash, place] : rows) {
      if (reading == Reading::everything) watcher_.bytes += place.size;
      if (const Place* other = find(hash); other == nullptr || other->pack < pack)
        WICK_TRY(index_.put(hash, place));
    }
    return {};
  });
}

Result<Bytes> Pieces::read(const Hash& hash) {
  const Place* found = find(hash);
  if (found == nullptr || found->offset == kJustAdded) return fail(Code::corrupt, "no pack has a part of it");
  const Place place = *found;
  Bytes bytes = WICK_TRY(offloaded(loop_, [&]() -> Result<Bytes> {
    const Path path = vault_.pack_path(place.pack);
    Result<std::string> read = read_range(path, place.offset, place.size);
    if (read && files::sha256(*read) == hash) return Bytes(*std::move(read));
    vault_.note_damage(place.pack);
    return fail(Code::corrupt, read ? "a part of it is damaged in " + path.string() : read.error().message);
  }));
  find(hash)->is_sound = true;
  return bytes;
}

Result<void> Pieces::add(Kind kind, const Hash& hash, const Bytes& bytes) {
  return find(hash) != nullptr ? outcome_ : add_again(kind, hash, bytes);
}

Result<void> Pieces::add_again(Kind kind, const Hash& hash, const Bytes& bytes) {
  if (const Place* found = find(hash); found != nullptr && found->offset == kJustAdded) return outcome_;
  OpenPack& open = open_[std::to_underlying(kind)];
  if (open.pieces.empty()) open = {++last_pack_, {}, {}, 0, loop_.now()};
  const auto size = static_cast<uint32_t>(bytes.size());
  WICK_TRY(index_.put(hash, {open.number, kJustAdded, size}));
  open.table.append(view_of(hash));
  append_big_endian(open.table, size);
  open.pieces.push_back(bytes);
  open.size += size;
  if (open.size >= kPackSize || open.pieces.size() == kMostInAPack ||
      (kind == Kind::data && loop_.now() > open.begun + kLongestOpen))
    close(open);
  one_written_.wait_for([&] { return writing_ < kWritesAtOnce; });
  return outcome_;
}

void Pieces::close(OpenPack& open) {
  ++writing_;
  writers_.spawn([this, pack = std::exchange(open, {})]() mutable {
    std::string head = big_endian(static_cast<uint32_t>(pack.pieces.size())) + pack.table;
    head += view_of(files::sha256(head));
    written_ += head.size() + pack.size;
    pack.pieces.insert(pack.pieces.begin(), Bytes(std::move(head)));
    const Result<void> added = offloaded(loop_, [&] { return vault_.add_pack(pack.number, pack.pieces); });
    if (outcome_) outcome_ = added;
    --writing_;
    one_written_.notify_all();
  });
}

Result<void> Pieces::flush() {
  for (OpenPack& open : open_) {
    if (outcome_ && !open.pieces.empty()) close(open);
  }
  writers_.join();
  return outcome_;
}

}  // namespace wick::backup
