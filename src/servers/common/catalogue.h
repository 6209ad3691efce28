// What a directory may do with file records. A name group holds both, so a file's record and its first name
// share one commit; the records of other groups are reached by transaction.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "replica/group.h"
#include "wick/files.h"

namespace wick {

// One entry's reference to a file, live or in history. It is unique among that file's references for all
// time, so that adding or dropping it twice is harmless. Number 0 costs no space.
struct Reference {
  GroupId group = 0;  // The file's, wherever the entry is, so that a rename can take the reference along.
  uint64_t number = 0;
};

struct FileAudit {
  uint64_t generation = 0;
  uint64_t size = 0;
  bool kept = false;  // It has the reference that was asked about, or is bare.
};

enum class CopiesLeft : uint8_t { all, some, none };

// Bare files and logs are in no tree, so each group sums them by account. Under this letter and the account
// are the bytes and the files, big-endian.
inline constexpr std::string_view kLooseKeys = "B";

// How one group's catalogue and its directories share that work.
struct LooseFiles {
  enum class Kind : uint8_t { bare, log };

  std::function<void()> on_change = [] {};  // It must not block.
  std::function<Result<void>(const Call&, uint64_t account, Kind)> require_room =
      [](const Call&, uint64_t, Kind) { return Result<void>(); };
};

class Catalogue {
 public:
  virtual ~Catalogue() = default;

  virtual LooseFiles& loose_files(GroupId group) = 0;

  // On the leader, before the commit: checks the caller's file pass and the upload's proof, and returns
  // what the directory's command must carry to `create`. May block.
  virtual Result<std::string> admit(GroupId group, const Capability& file_pass, const Upload& upload) = 0;

  // On the leader, before a command that has a fence. `busy` while the group may lack some after a recovery.
  virtual Result<void> await_fences(GroupId group) = 0;

  // After the commit, for a file that may well be read next. Never blocks.
  virtual void announce(const Capability& file, std::string_view content) = 0;

  // Within a command of that group; deterministic. The file starts with that one reference and all rights.
  virtual Result<File> create(Transaction& transaction, GroupId group, std::string_view admitted,
                              Reference reference) = 0;
  // These two are for a file of the transaction's own group. Adding verifies the capability.
  virtual Result<File> add_reference(Transaction& transaction, const Capability& file,
                                     Reference reference) = 0;
  virtual void drop_reference(Transaction& transaction, uint64_t file, Reference reference) = 0;
  // `not_found` if the file has gone.
  virtual Result<uint64_t> generation(View& view, uint64_t file) = 0;
  virtual Result<FileAudit> audit(View& view, uint64_t file, Reference reference) = 0;
  // By transaction, for a file of any group.
  virtual Result<CopiesLeft> check_copies(uint64_t file) = 0;
  // Raises the generation, and invalidates what is cached about the file.
  virtual void revoke(Transaction& transaction, uint64_t file, uint64_t skipped, bool by_name) = 0;

  // These make a link to another group's file. The leader notes its log index, and then calls `claim`, which
  // verifies the capability. The command that makes the name records that it owes the file a reference, or
  // gets `busy` if the claim is too old.
  virtual Result<File> claim(const Capability& file, Instant deadline) = 0;
  virtual Result<void> owe_reference(Transaction& transaction, GroupId group, uint64_t file,
                                     Reference reference, uint64_t planned_at) = 0;
  // Blocks until every reference that any group owed has been added.
  virtual Result<void> collect_references() = 0;
  // By transaction, after the name has gone and the references have been collected.
  virtual Result<void> drop_reference(uint64_t file, Reference reference, Instant deadline) = 0;
};

}  // namespace wick
