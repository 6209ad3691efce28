// The blobs that this server holds. A blob gathers chunks until it is sealed, which checks that its whole
// tree is on the disk and earns a receipt.
//
// Each receipt has a stamp from this server's own clock, which is stored with the blob. A sealed blob is
// erased only once every group refuses receipts with that stamp and none lists the blob (see audit.h).
// An unsealed one has no receipts, so it can go whenever its writer has.
//
// An upload's chunks usually share a shelf, but may lie on any. A seal gathers them on one, and only then
// erases what the others have. So sealing again also moves a blob off a retiring disk, and ends a second
// copy.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <unordered_set>

#include "client/files/extent.h"
#include "servers/storage/gatherer.h"

namespace wick::files {

// How long after an upload its commit is sure to be accepted.
inline constexpr Duration kReceiptLife = 30s;

class Holdings {
 public:
  Holdings(Loop& loop, Shelves& shelves, const ClusterKeys& keys, ServerId self);

  Shelves& shelves() { return shelves_; }
  // Tells the present receipts from earlier ones, which may be for a disk that has gone.
  uint64_t run() const { return run_; }
  // Call it whenever a shelf has gone.
  void begin_new_run() { run_ = new_run(); }

  // Both block until the chunks are synced. Their hashes must have been computed or checked here.
  Result<void> put(const BlobId& blob, std::span<const Chunk> chunks, Need need, Lane lane = Lane::bulk);
  // Blocks until these chunks have been put. False if the deadline comes first.
  Result<bool> await_chunks(const BlobId& blob, std::span<const Hash> hashes, Instant deadline);
  // The last chunk is the root. `corrupt` if any chunk of the tree is neither here nor among these.
  Result<proto::Receipt> seal(const BlobId& blob, uint64_t size, std::span<const Chunk> chunks, Need need,
                              Lane lane = Lane::quick);
  // A new receipt for a blob that is sealed here. `corrupt` if it is not, or is no longer whole.
  Result<proto::Receipt> seal_again(const BlobId& blob, Lane lane = Lane::quick);

  Result<bool> is_sealed(const BlobId& blob);
  Result<bool> is_sealed_on_open_shelf(const BlobId& blob);
  // `corrupt` if there is none.
  Result<Seal> seal_of(const BlobId& blob);
  // Whether an open shelf has any of the blob.
  Result<bool> has_part_of(const BlobId& blob);
  // Moves an upload, sealed or not, off the disks that are retiring, and on to a single one.
  Result<void> rehouse(const BlobId& blob);

  // As `SharedChunks::borrow`.
  Result<std::vector<bool>> borrow(const BlobId& blob, const BlobId& lender, std::span<const Hash> hashes);

  // Unverified. `corrupt` if it is not here.
  Result<Bytes> read(const BlobId& blob, const Hash& hash, DiskPriority priority = DiskPriority::read,
                     Extent part = Extent::of_chunk(0));
  Result<Bytes> read_verified(const BlobId& blob, const Hash& hash,
                              DiskPriority priority = DiskPriority::read);
  // As `Shelf::leaf_hashes`.
  Result<Bytes> leaf_hashes(const BlobId& blob, const Hash& hash, LeafSource source);
  // Where another loop can read the chunk, for as long as its volume is open.
  Result<std::pair<std::weak_ptr<const FilePages>, Location>> pages_of(const BlobId& blob, const Hash& hash);
  // As `Shelf::confirm`.
  Result<void> confirm(const BlobId& blob, const Hash& hash);
  // Whether it is confirmed by a shelf that is open now.
  Result<bool> has_sound(const BlobId& blob, const Hash& hash);
  // As `Shelf::read_run`.
  Result<std::vector<Chunk>> read_run(const BlobId& blob, std::span<const Hash> hashes);

  // Its writer is still there, or has gone.
  Result<void> keep(const BlobId& blob);
  // The servers on which the writer relies, each with the start of it that the writer knows of.
  using Holders = std::vector<std::pair<ServerId, uint64_t>>;
  Result<void> keep(const BlobId& blob, Holders holders);
  // What is here of the blob belongs to a large upload. While there is room it outlasts a long silence of its
  // writer, sealed or not, until it is released or a group lists it.
  Result<void> note_large(const BlobId& blob);
  Result<bool> is_large(const BlobId& blob);
  Result<void> release(const BlobId& blob);
  // Whether a writer has lately said on which servers it relies, and so sees to the upload's copies itself.
  bool is_tended(const BlobId& blob) const;
  // Since its writer was last heard from.
  Duration idle_time(const BlobId& blob) const;
  // Records that a silent writer has gone, so that the next start need not wait for it again.
  Result<void> release_if_idle(Shelf& shelf, const Seal& seal, bool listed);
  // How many uploads have a live writer who has yet to seal or release them. It may block.
  uint64_t open_uploads();
  // Visits the holders that each live writer has named. It may block.
  void visit_holders(const std::function<void(const Holders&)>& visit);

  // Stamps are nanoseconds. They start from the wall clock, but nothing is lost if that is wrong.
  uint64_t stamp_now() const;
  uint64_t newest_stamp() const { return newest_stamp_; }
  // Whether this run may have given the stamp, going by the wall clock alone.
  bool is_by_wall_clock(uint64_t stamp) const;
  // For a stamp that this server has given, perhaps in a run whose clock was ahead.
  void note_stamp(uint64_t stamp);
  void advance_clock_to(uint64_t stamp);
  // When the clock last started or jumped.
  Instant clock_set_at() const { return clock_set_at_; }

  // Does nothing if the blob has been sealed again, or if a draft still reads from it.
  Result<void> erase(Shelf& shelf, const Seal& seal);
  // Drops abandoned uploads, and chunks that were overwritten before their blob was sealed. Returns the
  // sealed blobs that lack chunks.
  Result<std::vector<BlobId>> tidy(Shelf& shelf);
  // Writes a chunk again elsewhere, once, for those of these lines that still have its location.
  Result<void> relocate(Shelf& shelf, std::span<const Indexed> sharers);

 private:
  // A file may have millions of chunks, and a deque never has to move them all in one step.
  using Hashes = std::deque<Hash>;
  struct Writer {
    Instant heard;
    bool sealed = false;  // It has been sealed since its writer was last heard from.
    Holders holders;
    Instant told_at = Instant::min();  // When it last named them.
    std::weak_ptr<Shelf> shelf;        // Where its last chunk went.
  };
  // For the blobs whose ids begin alike.
  struct Trail {
    uint8_t shelf = 0;   // Where one was last found, which is only a guess.
    uint16_t moves = 0;  // Rises whenever one is about to leave a shelf for another.
  };
  using Locked = std::shared_ptr<void>;

  uint64_t new_run() { return loop_.random_below(UINT64_MAX) + 1; }
  Locked lock(const BlobId& blob);
  bool awaits_root(const BlobId& blob) const;
  bool writer_has_gone(const Seal& seal) const;
  Trail& trail_of(const BlobId& blob) { return trails_[FirstWord()(blob) % trails_.size()]; }
  template <typename Look>
  std::invoke_result_t<Look, Shelf&> search(const BlobId& blob, const Look& look);
  Result<ShelfPointer> shelf_for_chunks(const BlobId& blob, uint64_t bytes, Need need);
  Result<void> append(Shelf& shelf, std::vector<Record> records, Lane lane, Need need);
  Result<void> append_unless_hung(const ShelfPointer& shelf, std::vector<Record> records, Lane lane,
                                  Need need);
  bool leave_hung_parts(const BlobId& blob, Parts& parts, bool may_go_round, Need need);
  Result<void> erase_gathered(const BlobId& blob, Parts& parts, Shelf& home);
  void sweep_writers(const std::function<void(const Writer&)>& visit);
  Result<void> check_tree(Shelf& shelf, const BlobSummary& blob, const Bytes& root,
                          std::span<const Chunk> arriving, Hashes* below = nullptr);
  Result<void> erase_lines(Shelf& shelf, std::deque<Indexed> lines);
  Result<void> erase_chunks(Shelf& shelf, const BlobId& blob, const Hashes& except,
                            const std::optional<Seal>& seal);
  Result<bool> awaits_sleeper(const BlobId& blob);
  Result<bool> awaits_writer(const BlobId& blob);
  Result<void> tidy_one(Shelf& shelf, const BlobId& blob);

  Loop& loop_;
  Shelves& shelves_;
  ServerId self_;
  uint64_t run_ = new_run();
  Signer signer_;
  Instant started_;
  Instant clock_set_at_ = started_;
  uint64_t first_stamp_;
  uint64_t clock_offset_;
  uint64_t newest_stamp_;
  std::map<BlobId, Writer> writers_;
  std::map<BlobId, Instant> awaited_until_;  // Large uploads whose writers are silent.
  std::unordered_set<BlobId, FirstWord> locked_;
  // Roots that are being written, perhaps with no caller left. Their chunks must stay on those shelves.
  std::multiset<std::pair<BlobId, uint64_t>> coming_roots_;
  Signal unlocked_;
  uint64_t puts_ = 0;
  Signal chunks_put_{loop_};
  std::vector<Trail> trails_ = std::vector<Trail>(1 << 14);
  Gatherer gatherer_{loop_, shelves_};
  Threads writes_{loop_};
};

}  // namespace wick::files
