// Where the catalogue keeps what, in a name group's store.
//
// Keys, numbers big-endian. Values are messages of records.proto, or empty.
//   n                      the last sequence number used (8)
//   nd                     Doubt
//   ng SKIPPED             NumberRange: sequence numbers that only given-up changes can have used
//   nr FILE                the file has been reinstated
//   ns                     Salvaged
//   nu                     the skips (8) that the last file's number includes
//   o FILE                 FileRecord
//   p SERVER BLOB FILE     the server should hold the blob, for that file
//   q INDEX FILE           the file lost its last reference at that log index
//   r FILE GROUP NUMBER    a reference
//   s SERVER...            HolderTotal
//   t SERVER               the server's horizon (8)
//   t SERVER i             what that was when its run began (8)
//   u FILE                 the UploadProof, with the bytes, of a file that is still carried
//   v SERVER               the server's run (8)
//   vd                     Departures
//   w, x                   see debts.h
//   y GROUP                the index in that group's log of the last debt that it has paid here (8)
//   z                      Marks
//   z FILE                 the log index (8) at which a node last said that it has the orphan open
#pragma once

#include "client/files/content.h"
#include "platform/encoding.h"
#include "servers/common/catalogue.h"

namespace wick::files {

inline constexpr std::string_view kSequenceKey = "n";
inline constexpr std::string_view kDoubtKey = "nd";
inline constexpr std::string_view kGapKeys = "ng";
inline constexpr std::string_view kSalvagedKey = "ns";
inline constexpr std::string_view kSkipUsedKey = "nu";
inline constexpr std::string_view kHorizonKeys = "t";
inline constexpr std::string_view kRunKeys = "v";
inline constexpr std::string_view kDeparturesKey = "vd";
inline constexpr std::string_view kMarksKey = "z";

inline std::string reinstated_key(uint64_t file) { return "nr" + big_endian(file); }
inline std::string record_key(uint64_t file) { return "o" + big_endian(file); }
inline std::string copies_key(ServerId server) { return "p" + big_endian(server); }
inline std::string copy_key(ServerId server, const BlobId& blob, uint64_t file) {
  return copies_key(server).append(view_of(blob)).append(big_endian(file));
}
inline std::string orphan_key(uint64_t index, uint64_t file) {
  return "q" + big_endian(index) + big_endian(file);
}
inline std::string references_key(uint64_t file) { return "r" + big_endian(file); }
inline std::string reference_key(uint64_t file, Reference reference) {
  return references_key(file) + big_endian(reference.group) + big_endian(reference.number);
}
inline std::string carried_key(uint64_t file) { return "u" + big_endian(file); }
inline std::string run_key(ServerId server) { return std::string(kRunKeys) + big_endian(server); }
inline std::string payments_key(GroupId debtor) { return "y" + big_endian(debtor); }
inline std::string hold_key(uint64_t file) { return "z" + big_endian(file); }
inline std::string horizon_key(ServerId server) { return std::string(kHorizonKeys) + big_endian(server); }
inline std::string inherited_horizon_key(ServerId server) { return horizon_key(server) + "i"; }

inline uint64_t file_ending(std::string_view key) {
  return get_big_endian<uint64_t>(&key[key.size() - sizeof(uint64_t)]);
}

inline bool is_first(uint64_t file, Reference reference) {
  return reference.group == group_of(file) && reference.number == 0;
}

}  // namespace wick::files
