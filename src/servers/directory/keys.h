// Where the directory machine keeps things in its group's store. A directory is written as the five bytes of
// its sequence number, and all numbers are big-endian.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "platform/encoding.h"
#include "protocol/cluster.h"
#include "servers/common/fences.h"
#include "servers/directory/records.pb.h"

namespace wick::directory::key {

inline constexpr std::string_view kCuts = "C";
inline constexpr std::string_view kKeptDirectories = "D";
inline constexpr std::string_view kKeptEntries = "E";
inline constexpr std::string_view kCutIds = "I";
inline constexpr std::string_view kCutState = "N";
inline constexpr std::string_view kShelves = "S";
inline constexpr std::string_view kSchedules = "T";
inline constexpr std::string_view kDoubtedLinks = "K";
inline constexpr std::string_view kLinkSets = "L";
inline constexpr std::string_view kCounters = "a";
inline constexpr std::string_view kTransactions = "b";
inline constexpr std::string_view kParts = "c";
inline constexpr std::string_view kDirectories = "d";
inline constexpr std::string_view kEntries = "e";
inline constexpr std::string_view kFences = kFenceKeys;
inline constexpr std::string_view kHandovers = "g";
inline constexpr std::string_view kHistory = "h";
inline constexpr std::string_view kReservations = "i";
inline constexpr std::string_view kClaims = "j";
inline constexpr std::string_view kRevokedLocks = kRevokedLockKeys;
inline constexpr std::string_view kLastSaves = "l";
inline constexpr std::string_view kMoveLock = "m";
inline constexpr std::string_view kMovedFiles = "M";
inline constexpr std::string_view kMarks = "O";
inline constexpr std::string_view kLastRevokedLocks = "R";
inline constexpr std::string_view kLimits = "Q";
inline constexpr std::string_view kReports = "U";
inline constexpr std::string_view kTallies = "W";
inline constexpr std::string_view kUnsettled = "X";
inline constexpr std::string_view kRevokedShares = "Y";
inline constexpr std::string_view kCountState = "Z";

// A letter and a directory.
inline constexpr size_t kPrefixSize = 6;

// A frozen directory has no keys, so whatever does not know of snapshots finds nothing of the live one.
inline std::string within(std::string_view table, uint64_t directory, std::string_view rest = {}) {
  char number[8];
  put_big_endian(number, is_frozen(directory) ? 0 : directory);
  std::string key;
  key.reserve(kPrefixSize + rest.size());
  return std::move(key.append(table).append(number + 3, 5).append(rest));
}

inline std::string directory(uint64_t object) { return within(kDirectories, object); }
inline std::string entry(uint64_t object, std::string_view name) { return within(kEntries, object, name); }
inline std::string reservation(uint64_t object, std::string_view name) {
  return within(kReservations, object, name);
}

inline std::string marks(uint64_t object, std::string_view name) { return within(kMarks, object, name); }

inline std::string last_save(uint64_t object, uint64_t saver) {
  return within(kLastSaves, object, big_endian(saver));
}

// A removed directory has a record of its own here, with no name.
inline std::string history(uint64_t object, std::string_view name, uint64_t version) {
  return within(kHistory, object, name) + '\0' + big_endian(version);
}

inline std::string cut(uint16_t slot) { return std::string(kCuts) + big_endian(slot); }
// These two end as the keys of the history do, with the id of a cut for the version.
inline std::string kept_entry(uint64_t object, std::string_view name, uint64_t cut) {
  return within(kKeptEntries, object, name) + '\0' + big_endian(cut);
}
inline std::string kept_directory(uint64_t object, uint64_t cut) {
  return within(kKeptDirectories, object, big_endian(cut));
}
// With no name, the shelf's own record.
inline std::string shelved(uint64_t object, std::string_view name) { return within(kShelves, object, name); }
inline std::string schedule(uint64_t object) { return within(kSchedules, object); }

inline std::string limits(uint64_t object) { return within(kLimits, object); }
inline std::string report(uint64_t parent, uint64_t child) {
  return within(kReports, parent, big_endian(child));
}
inline std::string tally(uint64_t object) { return within(kTallies, object); }
inline std::string unsettled(uint64_t object) { return within(kUnsettled, object); }

inline std::string handover(uint64_t id) { return std::string(kHandovers) + big_endian(id); }

// What all the name's versions begin with; with no name, all the directory's.
inline std::string history_of(uint64_t object, std::string_view name) {
  return name.empty() ? within(kHistory, object) : within(kHistory, object, name) + '\0';
}

inline std::string link_set(uint64_t set) { return std::string(kLinkSets) + big_endian(set); }
inline std::string link_member(const stored::Link& link) {
  return link_set(link.set()) + big_endian(link.member());
}
inline std::string doubted_links(uint64_t set) { return std::string(kDoubtedLinks) + big_endian(set); }

inline std::string claim(uint64_t id) { return std::string(kClaims) + big_endian(id); }
inline std::string revoked_lock(uint64_t id) { return revoked_lock_key(id); }
inline std::string last_revoked_lock(uint64_t file) {
  return std::string(kLastRevokedLocks) + big_endian(file);
}
inline std::string moved_file(uint64_t id) { return std::string(kMovedFiles) + big_endian(id); }
inline std::string transaction(uint64_t id) { return std::string(kTransactions) + big_endian(id); }
inline std::string part(const stored::PartId& id) {
  return std::string(kParts) + big_endian(id.transaction()) + big_endian(id.part());
}
inline std::string fence(const proto::Fence& fence) { return fence_key(fence); }

// The parts of a key made by `within`, and of one made by `history`.
inline uint64_t directory_in(std::string_view key, GroupId group) {
  const uint64_t sequence = uint64_t{static_cast<uint8_t>(key[1])} << 32 | get_big_endian<uint32_t>(&key[2]);
  return object_number(group, ObjectKind::directory, sequence);
}
inline uint64_t version_in_history(std::string_view key) {
  return get_big_endian<uint64_t>(&key[key.size() - sizeof(uint64_t)]);
}
inline std::string_view name_in_history(std::string_view key) {
  return key.substr(kPrefixSize, key.size() - kPrefixSize - 1 - sizeof(uint64_t));
}

}  // namespace wick::directory::key
