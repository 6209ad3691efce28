// One large file's cached pages, in a sparse file that jobs may be offered. preload/offer_layout.h has its
// format, and the rules that keep readers right.
#pragma once

#include <map>
#include <set>

#include "client/files/chunk_cache.h"
#include "platform/linux/descriptor.h"
#include "preload/offer_layout.h"
#include "wick/capability.h"

namespace wick::mount {

void withdraw(preload::Offer& offer);

class PageStore final : public files::ChunkCache::Annex {
 public:
  // Makes the file in `folder`. It takes pages only while `admits` says so, and counts them in `all_bytes`.
  static Result<std::shared_ptr<PageStore>> create(int folder, std::string name, uint64_t size,
                                                   int64_t& all_bytes,
                                                   std::function<bool(const PageStore&)> admits);
  ~PageStore() override;

  bool add(uint64_t offset, std::string_view bytes) override;
  void copy(uint64_t offset, std::span<char> out) const override;
  void remove(uint64_t chunk) override;
  std::vector<uint64_t> chunks() const override;

  const std::string& name() const { return name_; }
  bool is_idle() const { return leaves_.empty() && offers_.empty(); }
  // Whether a job has made Linux fill its holes, by mapping them.
  bool is_swollen() const;

  // An offer must be removed before its memory goes, or is used for another store.
  void add_offer(preload::Offer& offer) { offers_.insert(&offer); }
  void remove_offer(preload::Offer& offer) { offers_.erase(&offer); }
  void withdraw_offers();
  // Withdraws the offers, and removes the name. The caller empties the file, which may take long.
  Descriptor close();

  // Each capability under which it has ever been offered, with only the right to read.
  std::vector<Capability> shown_under;

 private:
  PageStore(int folder, std::string name, Descriptor file, uint64_t size, int64_t& all_bytes,
            std::function<bool(const PageStore&)> admits)
      : folder_(folder),
        name_(std::move(name)),
        file_(std::move(file)),
        size_(size),
        all_bytes_(all_bytes),
        admits_(std::move(admits)) {}

  void count(int64_t pages);
  bool write_bits(uint64_t chunk, files::Leaves leaves);
  void punch(uint64_t chunk);

  int folder_;
  std::string name_;
  Descriptor file_;
  uint64_t size_;
  int64_t& all_bytes_;
  std::function<bool(const PageStore&)> admits_;
  std::map<uint64_t, files::Leaves> leaves_;  // By chunk.
  int64_t pages_ = 0;
  std::set<preload::Offer*> offers_;
};

}  // namespace wick::mount
