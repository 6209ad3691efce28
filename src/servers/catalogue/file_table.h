// The catalogue's part of a name group's store, and every change to it. All of it is deterministic.
#pragma once

#include "servers/catalogue/dropped_copies.h"
#include "servers/common/catalogue.h"
#include "servers/storage/records.pb.h"
#include "servers/storage/signer.h"

namespace wick::files {

inline constexpr uint32_t kCatalogueFormat = 2;
inline constexpr size_t kCopiesPerPage = 256;

// Commits the command in this release's format.
template <typename Reply = proto::Nothing>
Result<Reply> commit_to_catalogue(Group& group, proto::CatalogueCommand& command,
                                  const Call* answers = nullptr) {
  command.set_format(kCatalogueFormat);
  return group.change<Reply>(MachineId::catalogue, command, {.answers = answers});
}

// 0 until the server has first told the group.
uint64_t run_of(View& view, ServerId server);
// `not_found` if there is no such file.
Result<proto::FileRecord> read_record(View& view, uint64_t file);
bool has_reference(View& view, uint64_t file, const proto::FileRecord& record, Reference reference);
proto::CopiesPage list_copies(View& view, ServerId server, std::string_view from, size_t limit);
// The same for the request's blobs alone.
proto::CopiesPage find_copies(View& view, const proto::CopiesRequest& request);
// Unlike `list_copies`, it has every file of a shared blob. Sets `cursor` for the next page; empty at the
// end.
std::vector<uint64_t> files_on(View& view, ServerId server, std::string& cursor, size_t limit);
// Of the files after the one given, in the order in which they were made.
using FileRecords = std::vector<std::pair<uint64_t, proto::FileRecord>>;
FileRecords records_after(View& view, uint64_t after, size_t limit);
proto::HolderTotals holder_totals(View& view);
Places places_of(const proto::HolderTotal& total);
using CarriedFiles = std::vector<std::pair<uint64_t, proto::UploadProof>>;
CarriedFiles carried_files(View& view, uint64_t from, size_t limit);
Bytes carried_bytes(View& view, uint64_t file);
// Files that have had no reference since log index `by`, and files that nodes have open. Both are paged as
// `files_on` is.
std::vector<uint64_t> orphans(View& view, uint64_t by, std::string& cursor, size_t limit);
std::vector<uint64_t> held_files(View& view, std::string& cursor, size_t limit);

class FileTable : public StateMachine {
 public:
  FileTable(const ClusterKeys& keys, GroupId group) : keys_(keys), signer_(keys), group_(group) {}

  Result<std::string> apply(Transaction& transaction, std::string_view command) override;
  void reload(View& /*view*/) override { dropped_.clear(); }

  const DroppedCopies& dropped() const { return dropped_; }

  // The proof's signatures have been checked. With no reference the file is bare.
  Result<File> create(Transaction& transaction, const proto::UploadProof& proof,
                      std::optional<Reference> reference, uint64_t owner = 0) const;
  Result<File> add_reference(Transaction& transaction, const Capability& file, Reference reference) const;
  static void drop_reference(Transaction& transaction, uint64_t file, Reference reference);
  static Result<uint64_t> raise_generation(Transaction& transaction, uint64_t file, uint64_t skipped,
                                           bool by_name);

  LooseFiles loose_files;

 private:
  Result<std::string> revoke(Transaction& transaction, const proto::FileAtGeneration& command) const;

  const ClusterKeys& keys_;
  Signer signer_;
  GroupId group_;
  DroppedCopies dropped_;
};

}  // namespace wick::files
