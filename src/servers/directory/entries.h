// The one place where a name's entry and its history are written.
//
// From format 5 on, no version leaves its name without a record, under that version's key. If it was replaced
// or removed, the record holds the entry, and with it the file's reference. If it lives on, under another
// name or with other attributes, the record is an *event*. That holds no reference, so the entry is in a
// field of its own, where nothing that counts references finds it. `forget` leaves an event too, and erases
// none.
#pragma once

#include <string_view>

#include "replica/group.h"
#include "servers/directory/records.pb.h"

namespace wick::directory {

constexpr bool has_authors(uint32_t format) { return format >= 5; }
constexpr bool has_kinds_of_change(uint32_t format) { return format >= 6; }

// The last three leave an event.
enum class Ending : uint8_t { replaced, removed, narrowed, forgotten, unfinished, moved, amended, revoked };

struct End {
  Ending how = Ending::replaced;
  uint64_t version = 0;                // Of the change, or 0 if it has none.
  const stored::Step* step = nullptr;  // Null for the sweeper.
};

// Writes for one command, whose format it has.
class Entries {
 public:
  Entries(Transaction& transaction, uint32_t format) : transaction_(transaction), format_(format) {}

  // The name stands for `entry` from now on, or for nothing. `ended` is the version that this ends, if any.
  void write(uint64_t directory, std::string_view name, const stored::Entry* entry,
             const stored::Entry* ended = nullptr, const End& end = {});
  // Keeps a version until the retention time has passed, unless it is forgotten.
  void record(uint64_t directory, std::string_view name, const stored::Entry& entry, const End& end);
  // Marks the directory as removed, and records that in its history with no name. The caller stores it.
  void retire(uint64_t object, stored::Directory& directory, const End& end);
  // `version` is one that no entry of the name has had.
  void record_forgetting(uint64_t directory, std::string_view name, uint64_t version,
                         const proto::Author& by);

 private:
  stored::PastEntry past_ending_at(uint64_t version) const;

  Transaction& transaction_;
  uint32_t format_;
};

// These leave out what format 5 lacks, for a group that a server of 0.5.0 may have to follow.
void fit_to_format_5(stored::Step& step);
void fit_to_format_5(stored::DirectoryCommand& command);

}  // namespace wick::directory
