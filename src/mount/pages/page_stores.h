// A processor's stores of pages, one for each large file that the preloaded library has lately asked for.
// Their pages are part of the node's file cache, which fills and evicts them.
//
// A job can keep a store open for good, whatever its offer says. So a store takes pages only while every
// capability under which it was ever offered is known to be valid, and is replaced once one is not.
#pragma once

#include <list>

#include "client/files/open_file.h"
#include "client/leases/leases.h"
#include "mount/pages/page_store.h"

namespace wick::mount {

class PageStores final : public LeasedCache {
 public:
  // `folder` is in memory. It is borrowed, and the session must outlive this.
  PageStores(Session& session, int folder);
  ~PageStores() override;

  int folder() const { return folder_; }
  // From now on the file's pages arrive in a store, which nobody is shown yet. Never blocks.
  Result<void> prepare(const files::OpenFile& file);
  // Blocks while verdicts are fetched. The store must be offered before the caller blocks.
  Result<std::shared_ptr<PageStore>> to_offer(const Client& client, const files::OpenFile& file);

  // The table follows the leases until it is removed.
  void add_table(preload::OfferTable& table);
  void remove_table(preload::OfferTable& table) { tables_.erase(&table); }

  void forget(uint64_t object, std::string_view name) override;
  void forget_group(GroupId group) override;
  void renewed(GroupId group, Instant ends) override;

 private:
  struct Kept {
    files::ChunkKey file;
    std::shared_ptr<PageStore> store;
  };
  using Stores = std::list<Kept>;

  bool admits(const PageStore& store) const;
  Stores::iterator find(const files::OpenFile& file);
  void drop(Stores::iterator kept);
  void sweep();

  Session& session_;
  int folder_;
  size_t most_stores_;
  int64_t most_bytes_;
  int64_t& bytes_ = session_.loop().counter("page_store_bytes");
  uint64_t made_ = 0;
  Stores stores_;  // The most recently wanted first.
  std::unordered_multimap<uint64_t, Stores::iterator> by_object_;
  std::set<preload::OfferTable*> tables_;
  bool is_sweep_due_ = false;
  Timer sweeper_;
  Threads emptying_;
};

}  // namespace wick::mount
