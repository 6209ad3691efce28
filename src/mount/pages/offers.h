// The stores of pages that one job has been offered: its folder, and the table in that. See
// preload/offer_layout.h.
#pragma once

#include "mount/pages/page_stores.h"

namespace wick::mount {

class Offers {
 public:
  // With no stores, as on a workstation, it offers nothing.
  explicit Offers(PageStores* stores) : stores_(stores) {}
  Offers(const Offers&) = delete;
  Offers& operator=(const Offers&) = delete;
  ~Offers();

  // Makes the folder, beside the stores, before the job starts.
  Result<void> open(std::string name);
  // Null until then.
  PageStores* stores() const { return folder_ ? stores_ : nullptr; }

  // Neither blocks. The inode must have exactly the file's bytes until the offer is withdrawn.
  Result<void> offer(uint64_t inode, const files::OpenFile& file, const std::shared_ptr<PageStore>& store);
  void withdraw(uint64_t inode);

 private:
  // It outlasts an offer that its store has withdrawn.
  struct Link {
    uint64_t inode = 0;
    std::weak_ptr<PageStore> store;
  };

  Result<void> make_table();
  void clear(size_t place);

  PageStores* stores_;
  std::string name_;
  Descriptor folder_;
  preload::OfferTable* table_ = nullptr;
  std::map<size_t, Link> links_;  // By place.
  size_t turn_ = 0;
};

}  // namespace wick::mount
