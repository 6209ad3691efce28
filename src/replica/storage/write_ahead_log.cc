#include "replica/storage/write_ahead_log.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <optional>
#include <vector>

#include "platform/encoding.h"
#include "replica/storage/shared_store.h"

namespace wick::replica {
namespace {

constexpr std::string_view kMagic = "WLG1";
constexpr size_t kChecksumAt = 24;
constexpr size_t kHeaderSize = 32;
constexpr uint64_t kSector = 4096;
constexpr uint64_t kOldAlignment = 512;
constexpr uint64_t kLeastGrowth = 64 << 10;
constexpr uint64_t kMostGrowth = 1 << 20;

struct ParsedFrame {
  uint64_t salt = 0;
  uint64_t sequence = 0;
  std::string_view payload;
};

// The frames at the start of one file that follow each other.
struct Chain {
  Bytes file;
  std::vector<ParsedFrame> frames;
  uint64_t end = 0;

  uint64_t last() const { return frames.empty() ? 0 : frames.back().sequence; }
};

uint64_t round_up(uint64_t offset, uint64_t unit) { return (offset + unit - 1) / unit * unit; }

uint64_t checksum(std::string_view header, std::string_view payload) {
  return XXH3_64bits_withSeed(payload.data(), payload.size(), XXH3_64bits(header.data(), kChecksumAt));
}

std::optional<ParsedFrame> frame_at(const Bytes& file, uint64_t offset, std::optional<uint64_t> salt) {
  if (offset + kHeaderSize > file.size()) return std::nullopt;
  const std::string_view header = file.view().substr(offset, kHeaderSize);
  if (!header.starts_with(kMagic)) return std::nullopt;
  const ParsedFrame frame{get_big_endian<uint64_t>(&header[8]), get_big_endian<uint64_t>(&header[16]),
                          file.view().substr(offset + kHeaderSize, get_big_endian<uint32_t>(&header[4]))};
  if (salt.value_or(frame.salt) != frame.salt) return std::nullopt;
  if (checksum(header, frame.payload) != get_big_endian<uint64_t>(&header[kChecksumAt])) return std::nullopt;
  return frame;
}

Result<Chain> read_chain(DiskFile& file) {
  // The file is synced first, because what a killed process left unsynced is about to be relied on.
  WICK_TRY(file.sync());
  Chain chain{WICK_TRY(file.read(0, file.size()))};
  std::optional<uint64_t> salt;
  const auto take_frame_at = [&](uint64_t offset) {
    const auto frame = frame_at(chain.file, offset, salt);
    if (!frame || (salt && frame->sequence != chain.last() + 1)) return false;
    salt = frame->salt;
    chain.frames.push_back(*frame);
    chain.end = round_up(offset + kHeaderSize + frame->payload.size(), kOldAlignment);
    return true;
  };
  while (take_frame_at(chain.end) || take_frame_at(round_up(chain.end, kSector))) continue;
  return chain;
}

bool has_frame_after(const Chain& chain, const ParsedFrame& last) {
  for (uint64_t offset = chain.end; offset < chain.file.size(); offset += kOldAlignment) {
    const auto frame = frame_at(chain.file, offset, last.salt);
    if (frame && frame->sequence > last.sequence) return true;
  }
  return false;
}

// The cache may show frames whose sync failed. They are written again and not just dropped, because 0.3.0
// went on to acknowledge others behind them.
Result<Chain> read_durable_chain(DiskFile& file) {
  Chain cached = WICK_TRY(read_chain(file));
  file.uncache(0, file.size());
  const Result<Bytes> durable = file.read(0, file.size());
  const std::string_view frames = cached.file.view().substr(0, round_up(cached.end, kSector));
  const uint64_t same = durable ? std::ranges::mismatch(frames, durable->view()).in1 - frames.begin() : 0;
  if (durable && same == frames.size()) return cached;
  // After a failed sync, ext4 may be unable to read the end of a file until that has been cut off.
  if (!durable && !cached.frames.empty() && !has_frame_after(cached, cached.frames.back()))
    WICK_TRY(file.truncate(frames.size()));
  const uint64_t from = same / kSector * kSector;
  std::ignore = file.write(from, std::array{cached.file.slice(from, frames.size() - from)}, true);
  file.uncache(0, file.size());
  return read_chain(file);
}

bool damaged(const Chain& older, const Chain& newer) {
  if (newer.frames.empty()) return !older.file.empty() || !newer.file.empty();
  const ParsedFrame& last = newer.frames.back();
  if (!older.frames.empty() && older.frames.back().salt != last.salt) return true;
  return has_frame_after(older, last) || has_frame_after(newer, last);
}

}  // namespace

Result<WriteAheadLog> WriteAheadLog::open(Loop& loop, Disk& disk, const Visitor& visit,
                                          const Consent& consent) {
  WriteAheadLog log;
  std::array<Chain, 2> chains;
  const Result<void> read = outlast_failure(loop, disk, consent, [&]() -> Result<void> {
    for (size_t i = 0; i < 2; ++i) {
      log.files_[i] = WICK_TRY(disk.open_file(fmt::format("{}/{}", kLogFolder, i)));
      chains[i] = WICK_TRY(read_durable_chain(*log.files_[i]));
    }
    return {};
  });
  if (!read && read.error().code != Code::corrupt) return fail(read.error());
  log.current_ = chains[1].last() > chains[0].last() ? 1 : 0;
  const Chain& newer = chains[log.current_];
  const Chain& older = chains[1 - log.current_];
  if (!read || damaged(older, newer)) {
    ++loop.counter("replica_damaged_logs_total");
    log.files_ = {};
    WICK_TRY(set_aside(disk, kLogFolder));
    return open(loop, disk, visit, consent);
  }

  log.zeros_ = Bytes(std::string(kMostGrowth + kSector, '\0'));
  if (newer.frames.empty()) {
    std::array<uint8_t, 8> random{};
    loop.fill_random(random);
    log.salt_ = get_big_endian<uint64_t>(random.data());
    return log;
  }
  // The older file is cut short only by a turn, which starts once nothing in it is needed.
  if (older.last() + 1 == newer.frames.front().sequence) {
    for (const ParsedFrame& frame : older.frames) visit(frame.payload);
  }
  for (const ParsedFrame& frame : newer.frames) visit(frame.payload);
  log.offset_ = round_up(newer.end, kSector);
  log.salt_ = newer.frames.back().salt;
  log.sequence_ = newer.last();
  return log;
}

Result<void> WriteAheadLog::peek(Disk& disk, const Visitor& visit) {
  for (const std::string& name : WICK_TRY(disk.list(kLogFolder))) {
    const auto file = WICK_TRY(disk.open_file(fmt::format("{}/{}", kLogFolder, name)));
    const Chain chain = WICK_TRY(read_chain(*file));
    for (const ParsedFrame& frame : chain.frames) visit(frame.payload);
  }
  return {};
}

Result<void> WriteAheadLog::append(const Bytes& payload, bool turn) {
  std::string header(kMagic);
  append_big_endian(header, static_cast<uint32_t>(payload.size()));
  append_big_endian(header, salt_);
  append_big_endian(header, sequence_ + 1);
  append_big_endian(header, checksum(header, payload.view()));

  const size_t which = turn ? 1 - current_ : current_;
  DiskFile& file = *files_[which];
  const uint64_t offset = turn ? 0 : offset_;
  const uint64_t end = round_up(offset + kHeaderSize + payload.size(), kSector);
  // Growing a file makes a sync write its metadata too, so it grows in large steps while there is room.
  const uint64_t growth =
      end > file.size() && !has_failed_ ? std::clamp(file.size(), kLeastGrowth, kMostGrowth) : 0;
  const uint64_t padding = end - offset - kHeaderSize - payload.size();
  const std::array pieces{Bytes(std::move(header)), payload, zeros_.slice(0, padding + growth)};
  if (const Result<void> written = file.write(offset, pieces, true); !written) {
    // Writing a part of a block reads it first. Nothing from here on is needed, so a bad sector can be cut
    // off. So can the blocks that a file system wrongly takes for written after a failed sync.
    std::ignore = file.truncate(offset);
    has_failed_ = true;
    return written;
  }
  has_failed_ = false;
  current_ = which;
  offset_ = end;
  ++sequence_;
  return {};
}

}  // namespace wick::replica
